# Stations log their changes

## The problem

A station could not say what had changed. The follower therefore polled every range in which something might, and bounded that with timers: 60 s for a lower
receive time, 2 minutes or an hour for a fork, and a suspension of idle holes that read one again every 10 minutes. Each timer was a wrong answer or a stall:
J7b, J13, the later `received_at`, and a feed that lacked 2,276 verified rows after an outage of 40 minutes. A separate search for forks patched one of them.

## The design

- **The log** holds `(kind, sensor, range)` in batches, one for each poll. Old batches merge, so 18 batches serve a cursor of any age, and the log is never
  truncated. With 200,000 polls a cursor got at most five times its own changes.
- **It survives restarts.** A mark of a few bytes precedes the next record of the write-ahead log, and a checkpoint has a snapshot. The replay fires the same hooks.
  A poll alone causes no write.
- **The follower** keeps each slot's unread changes. A range is complete as of the `q`-th latest poll of the slots without an unread change there. It reads a
  change at once only if that keeps the range from a quorum of the reachable slots. Otherwise a slot gets one range of 1,000 readings in 10 s.
- **The replica** stores the positions after the series that they cover. Hours can now change, so each has a version, and an old copy counts as absent.

## Options that lost

The first four were rejected from reading the code, without a measurement.

| Option | Why it lost |
|---|---|
| A log in memory, and a full listing after each restart | Solar stations restart nightly, and every station declaration reopens the slots |
| No inference at all: read whatever any slot names | A slot that returns after a night names the night again, and a replaced one names ten years. So an added reading is skipped between final readings with consecutive indices. That filter has no timer, and the other two kinds of change pass it |
| Read a change once `k + 1` slots name it | The only honest holder in a quorum can be one slot, so the as-of time would be false |
| Poll no range, and fetch evidence for each change | Testimony is pushed only for open ranges. Active sensors therefore keep their last range open, and a poll still copies and hashes about 60 bytes for each of them |
| Release every range after 30 idle seconds | Measured: a drain's holes lost their pushed testimony. `backhaul-outage-45m` took 675 s instead of under 600 s. A sensor now keeps up to eight ranges for 10 minutes |

## Wrong guesses

- **That a new certificate is always an added reading.** The replica in the simulator had a later `received_at` in 14 of the first 300 seeds. A certificate that is earlier
  than its seal creates its row again, at a sealed index, and the filter skipped it. It is now a revision.
- **That a lowered time is always news.** A slot that catches up lowers most of its times as the sixth and seventh testimony arrive. It logs a revision only if an earlier batch had the certificate.
- **That a rate limit on ranges bounds the bytes.** After an outage of 4 hours the slots named 1,530 revisions of single readings. Each optional range fetched whole sealed leaves, and
  the sweeps read 100 B for each reading. Holding readings open for 60 s gave 134 B, and releasing ranges later changed nothing. One optional range now takes all of its slot's changes
  in 1,000 sample periods, and waits while a quorum needs the links: 43 B. Release 0.5.0 read 38 B.
- **That dropping pooled testimony ends custody8-4.** It failed 2 of 14 runs, each for one reading of a sensor at the edge of a void seal, once in each direction. The likely cause is a kept
  certificate's leaf, which also covers its neighbors. With over `k` declared stations, a revision and a search for evidence now include those.
- **That `notaries_compromised` could be shown until the other copies of a seal arrive.** The simulator showed `verified`, that verdict, and `verified` again. The follower now waits for them.
- **That the sweeps could record what the replica reads again.** In one regression a power loss delayed a seal past a key period, and a declaration then voided it, as I6 allows.
  The checker expects a seal within one interval. The sweeps therefore keep their earlier proofs, as they did before, and the replica is compared with the quorum reader.

## Still open

- A slot compares the statuses of all uncertified rows of each sensor that has changed, so that cost grows with one sensor's pending rows.

## Backlogs

After the outage of `tests/known_bugs/limits/backlog-of-72-hours.toml`, no sweep had shown 31% to 36% of the readings 41 minutes later. Outages of 4 and 12 hours passed. A trace of each round showed why:

1. The follower closed 35,000 readings a minute for exactly ten minutes, and then 3,000. A sensor with over eight open ranges lost each at an age of ten minutes, also the one into which its backlog
   was arriving. A range is now as old as its last new certificate.
2. The pool keeps pushed testimony only for open ranges, and a change opened at most 200 periods of its gap. The rest of the drain became 2,262 small ranges. A needed change now opens up to a week of its gap.
3. Each of those ranges spent the station's budget on the same sealed leaf. A scan now keeps the last leaves.

The same trace explained the bytes. A slot lowers its time as the sixth and seventh testimony arrive, nearly always to what the follower has, and each such change cost about 11 kB of testimony.
The change now states the time, and the follower remembers the times of delayed readings for five to ten minutes.

| Sweeps' bytes per reading, one run each | Before | With the stated time |
|---|---|---|
| `backhaul-outage-45m` (0.5.0: 45) | 59.9 | 39.5 |
| 12 hours of outage, 30 sensors | 50.7 | 37.4 |

## Rows that one slot holds

A listing that is cut early or is unusually long never counted if a quorum did without it, so that a captured slot could not fill the follower. An honest slot that alone holds a thief's readings looks the same.
Each slot now has an allowance of new rows, within which such a listing counts.
