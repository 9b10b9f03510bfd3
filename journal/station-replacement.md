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
first. The first version then waited 3 s and collected the list, which was wrong: see the next section.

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

## Making the list final

Seven of 100,100 simulator seeds took a `verified` away. All seven were traced at 56d91fa, with a log line for each stored testimony
and each list. In each, a reader wrote back the retiring station's testimony 0.1 to 1.4 s after the members had answered, and before
the record arrived. No member had missed the revocation, which had been the only race that we expected. The testimony had two sources:

| Seeds | Source |
|---|---|
| 9938, 27044, 46415, 65406 | The honest retiring station signed after its revocation, and still answered readers |
| 39412, 58064, 86371 | The retiring station was captured, and none of its peers had stored this testimony before |

No wait closes this, so the members must promise something. This section describes release 0.1; a later one has the present design.

| Option | Result |
|---|---|
| Refuse the signer's testimony from the revocation on | Testimony that only `f - 1` honest members held could no longer be written back, so reads of verified readings would fail until the replacement, also after an aborted one. Not built |
| Refuse it from the first answer on, and nothing else | Enough for the seven seeds, but not by quorum intersection. Of the two honest members that listed a reading, one can answer with a certificate that lacks the signer, and the other, which needs the signer, can be the member that is not asked. A later quorum can omit the first one and the successor |
| The same, after copying from `q - 1` peers that hold the revocation; readers ignore a revoked station's summary | Chosen. The copy covers reads that did not know the revocation, and the reader's rule the others |
| Reopen the notary at the revocation, and use its catch-up as the copy | Less code, but all members would replay their logs and stop answering at once. Not built |
| Refuse seals with the signer's unlisted signature too | A refused seal blocks the catch-up from its holder. Such a seal cannot give a wrong verdict: its holders do not count until they have signed it again, and the others keep their certificates. Not built; the second round of lists covers seals in progress |

Removing the wait exposed that it had a second job. Testimony counts only for timestamps before the end of the tenure, which comes from
the operator's clock, so the collection now pauses for `2 * clock_tolerance`. The old request was also answered by a member whose empty
disk was still catching up. The simulator had its own copy of the collection; both now run `StatementCollector`.

| Runs that replace a station | Failed at 56d91fa | Failed with the fence |
|---|---|---|
| `write-back-during-replacement.toml` | 32 of 100 | 0 of 100 |
| Six schedules with captures, outages, power loss or an empty disk around the replacement | 21 of 300 | 0 of 3,000 |
| Random seeds 0 to 5,999, with `point_rate = 2` and a sweep every 3 s | 5 of 826, four of them for stability | 0 of 826 |
| The same for seeds 6,000 to 35,999 | Not run | 0 of 4,357 |

## Exhibits with pruned testimony

Members used to list only testimony that they still held. In a run that replaced all 7 stations, `verify --records` reported a row of
an earlier exhibit as changed to `pending`: its testimony had been sealed and pruned before some of its signers retired.

| Option | Result |
|---|---|
| Trust the exhibit's summaries | Retired keys can forge those too. Not built |
| Keep the signatures in the log's checkpoints | The log of a 10-minute test grew from 261 KB to 631 KB, because the signatures accumulate for two hours |
| Keep them in a file of their own, which a stale disk copies from its peers | Chosen. About 100 bytes each, or 1 MB for a cell's two hours at 5 s. Without the copy, the last station of a cell would be replaced by members that never saw its earlier testimony |

## One fence, and a stale disk for the rest

The design above had a copy step, a logged fence, two rounds of lists and seal renewal, and six limits in the threat model. All patched one
case: a member that gives no list holds a signature that the record omits. That member has lost data, and the notary already knows what to
do then. So the revocation is the fence, which needs no state, and such a member catches up as a stale disk. Both arguments are now plain
quorum intersections. `model-check.md` has the counterexamples for the old rules and for each weakened new one.

| Option | Result |
|---|---|
| Scope signatures by tenure | A key stolen later completes a certificate; the model finds it |
| The successor signs the retired station's statements again | A captured successor drops verified readings, and old exhibits lose rows. Not built |
| Members sign the list, without the root key | A verified reading has only `f - 1` other honest holders, one short of the `k + 1` that would convince the rest. Not built |
| A hash chain, of which the record holds the head | A captured signer forks it, and an exhibit needs the links. The list returns. Not built |
| Members stop answering until the record | Least code, but an interrupted command makes the whole cell unreadable. Not built |
| Fence at the revocation; a voided member is stale | Chosen. It is the first option of the table above, which was rejected for blocking reads. The copy step only shortened that window |

| Old limit | Now |
|---|---|
| Disk loss between list and record | Closed: a stale disk waits for the record |
| `f` above 3 | Closed |
| A seal stays invalid | Closed: its holder discards it |
| At most 16,384 roots | Closed: `root_list` records continue the list. Refusing a flood on arrival would let a captured signer block write-backs at any time |
| Reads can fail until the record | Open, and now from the revocation on, without an accomplice. It costs no verdict. Members must close the set before the root key commits to it, as in any two-phase commit |
| `verify --records` on testimony that no member kept | Open. Those bytes equal what a later thief would sign. Trusting `q - 1` summaries would be sound, but lets a stolen key's statement count |

The price is availability: a voided member and the successor both need all `q` members that gave lists. A captured one can then stop the cell until
`recover-cell`, provided that an honest member was unreachable during the collection. At first any member with a voided signature went stale. Seed 15673, one of 2,839,
stopped a cell that way: a captured member lied in its list, and was stale once released. A fault in listing could have done that to all. The record now
names the members that gave lists, and only the others can go stale; a record of format 1 names none, and marks nobody.

An asked member must list everything in its log, because it does not check afterwards. Pruned testimony stays in the log until a checkpoint, so kept signatures
now expire only there. Writing this down also showed that a captured station can sign guesses of future readings, which count until the tenure ends.
The tenure therefore ends after the record has probably spread, which also replaced the 4 s pause.

The notary's part went from 632 to 383 lines, and the whole from about 1,700 to 1,640, including the root lists and a list format of 104 instead of
808 bytes per entry.

Seed 1124025 stopped a cell with three stale members: the successor, a voided member, and one that had been captured. The replacement
reopens every notary, and that one's catch-up found the testimony of its captor, which it took as proof of an old disk. A disk cannot become
old within one process, so only the first catch-up of a process now draws that conclusion. A restart at that moment still does.
That stays: the station cannot tell its captor's signature from one that its own log lost, and three unavailable members exceed `f - 1`. Counting a voided
member as an intact peer would change the quorum argument that the model checks.

## The two open limits cost only time

Both follow from the two-phase commit, so the model now bounds them instead. It reaches a refused write-back of a verified reading, and a
record that voids a proof which an exhibit can hold. From each of its 6,175,747 states for `f = 3` it then runs only the operator, catch-up and
write-back, and every member ends with a valid proof: the read succeeds, and a new exhibit verifies. The exception is a cell that a lost and a voided disk have
stopped until `recover-cell`. Without the fence the check fails.

## The simulator runs the commands' procedure

The procedure is `async` code over a trait for time, requests and publication, which the simulator polls by hand. The first 366 seeds found
that a rerun for a relay, after a failed publication, ended in "already retired". `voided-member.toml` makes a member stale in 20 of 20 runs.
It and six variants (short seal interval, slow links, captures, `f = 4`, a write-back, a disk loss) passed 100 seeds each, as did the 2,832 of
the random seeds 0 to 15,999 that replace a station or recover a cell (6fe1724).
