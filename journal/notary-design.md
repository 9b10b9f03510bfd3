# The notary's state and its departures from the first design

## Testimony on disk, rows in memory

**Problem.** A cell of 950 sensors has 342,000 unsealed readings after an hour, with seven testimonies each, and a station has 64 MB
(24 MB as the target).

| Option | Estimate per hour | Outcome |
|---|---|---|
| Testimony leaves in memory | 7 × 9 B per reading on top of the rows: over 45 MB | rejected |
| A 32-bit receive time per slot beside each row | 87 B per reading, 30 MB before allocator slack | rejected |
| 64-byte rows with one-byte time offsets; testimony in the log, 12-byte references in memory | 81 B per reading, 28 MB | built |
| Sealing every 20 minutes | 11 MB, but 135 readings per leaf cost about 0.35 B more per sealed reading, for ten years | rejected |

## Certificates are checked by the reader

Considered: no Merkle proofs for unsealed readings, with `q` fresh summaries as the only evidence. That removes the proofs from
reads and the tree from testimony. It fails on `received_at`: a later quorum shares only one honest slot with an earlier one, and a
reader cannot tell that slot's early time from a hostile slot's lie without the certificate. A reading could flip from verified to
tainted. Signed testimony is needed in any case, so that survivors of a dead cell can hand their last hour to new members.

## Changes to the mechanism

- **One origin at a time.** With independent rotation each origin gets 1.4 frames per 100 ms, and seven origins cause seven
  commits at each notary. Sensors now prefer the slot given by the time, and origins send at multiples of 100 ms.
- **Only relays spool.** An origin without a quorum stays silent, and the relay, which may be the same station, spools. One
  mechanism covers a relay without backhaul and a cell without a quorum.
- **Receive times are rounded down.** Rounding up would taint a genuine reading taken in the same second as `T`. Rounding down gives
  a thief under one second, which is within the clock tolerance.
- **Seals count without listings.** Each of a seal's `q` signers held the certificates, which is what `q` listings prove.
- **A certificate that rests on more than `k` declared stations is not sealed.** Otherwise honest replacements would put fresh
  signatures on what captured stations claimed.
- **A slot honours its predecessor's vouches only if the predecessor is not declared.** A captured one could have signed a reading
  with a huge index and an old timestamp, which would contradict every later reading of that sensor for good.
- **Padding is charged.** A hostile signer could attach thousands of entries that create no row (sealed indices, timestamps outside
  its tenure) to one real one, and every peer would store and serve them. Such entries count against its allowance, a leaf is at
  most 16 KiB, and a reader gets only each slot's earliest testimony for a reading.
- **One secret per slot** derives every sensor's seeds. Forward security on the notary's side would add nothing, because a notary
  must be able to check any window of the last 180 days, and adding sensors now needs no visit to a station.
- **fsync runs on the station's only thread.** It saves two wake-ups per commit and keeps the state machine deterministic. A slow
  disk delays that station's relay too; sensors hear other relays.

## Found later

- **Rollback within a heartbeat** (simulator). The high-water mark was written every 5 s, so a disk that was rolled back by less did
  not look stale. See `docs/protocol.md`, Start-up, for the mark that now follows every commit.
- **A thief and one captured origin could stop a cell** (review). They show valid witnesses to one honest notary only. It vouches,
  which frees the origin's allowance, and its honest testimony then fills its own allowance at every peer. Three such notaries, and
  no certificate forms until the rows expire. Ignoring declared sensors was considered, but it helps only after the declaration. The
  bound is now at the source: a notary with 196,608 uncertified vouches keeps only 32 per sensor, below what peers allow it.
- **A window that stays open past `witness_retention`** (simulator, seed 2353). Expiry removed its first reading, and the later
  ones could never verify. The rows of a sensor's last windows now stay.
- **The memory estimate above was too low.** At 247,000 unsealed readings a station had 35 MB of heap and 11 MB of mapped binary,
  which extrapolates to 59 MB at the end of the hour, before sealing's buffers. Certified rows older than 80 s are now packed; see
  `notary-speed.md`.
