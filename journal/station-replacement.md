# Replacing a station without changing a verdict

## Problem

A retired station's remaining keys must verify nothing new, yet a verified reading may rest on exactly
`q` signatures, one of them the retired station's from the current key period. The replacement record
therefore lists the roots that stay valid, and the list must be complete.

## Finding the roots

| Option | Result |
|---|---|
| Read all unsealed evidence of the cell from each member | Estimated at 140 MB per member for 950 sensors and an hour of testimony, over solar backhaul. Not built |
| List every seal root within `witness_retention` | 4,320 roots, or 285 KB in a global record that every station and exhibit carries, and unauthenticated. Not built |
| A request that returns the statements that one station signed, with the signatures | Chosen. At most 720 testimonies for an hour, and each entry proves itself |

## Order of the steps

The obvious order is to list and then publish. A live station signs in between, a reading verifies on
that signature, and the replacement then takes its verdict away. So the transport key is revoked
first, and the list is collected 3 s after a quorum acknowledged that. A remaining race needs a member
that is cut off from the revocation and from the collection, and that alone holds the testimony.

Rekeyed sensors are not enough to allow the next replacement. A window that was open during one
replacement lacks that slot's witness, and `f` quick replacements would leave its readings without a
quorum for ever. The command also waits for two windows of the cell's slowest sensor.

## Mistakes found later

- A recovery without survivors knew no signature, so it listed no root, and the archived seals of the
  last key period would have lost their quorum. `recover-cell` now reads the archive's seals.
- A captured station and one accomplice could supply enough genuine signatures to push the record
  past its 3 MiB limit, and so block the replacement. The list is capped, with seals first and
  then the roots that more members hold. The first fix still discarded an answer that exceeded the page
  limit, so flooding the honest members blocked it again. Under such a flood, a reading that needs the
  captured station's unsealed testimony for its quorum can fall back to `pending`.
- `move-station` treated the moved station as new, and waited 60 s for it at an address that it did
  not know yet. The record now goes to the old address first.

## Known gap

Members list only statements that they still hold. In a run that replaced all 7 stations, an exhibit
of 6 verified rows from just before the first replacement passed `verify`, but `verify --records` with
the later registry reported one row as changed to `pending`: its testimony had been sealed and pruned
before some of its signers retired. Keeping the signatures of pruned testimony until their key period
ends would close this for live stations, at up to 4,320 entries per notary. It is not built, because
the stations' own verdict never changed and a new exhibit carries the seal.
