# One incremental read protocol

## Problem

In `basin-field` 99.9% of the readings were certified within 60 s, and 97% were seen. There were two read protocols. The scenarios' sweeps
repeated one-off queries, at 765 B per reading. The gateway mirrored listings, at 45 B, but took all testimony from one source, fell back on
one-off queries whenever a span was troubled for three polls, and never ran in the simulator. One captured station cut its feed to 4%.

The roofline is the value, about 1 B after differencing, in each of seven listings, about 2 bits for each receive time in seven listings
and seven testimonies, and a signature for each poll and testimony: about 15 B per reading at a poll interval of 2 s.

## Design

A session is the one-off summary as a difference: the same listing function, Merkle digest, evidence requests and write-back.

| Question | Rejected | Chosen, and why |
|---|---|---|
| Who sends testimony | One source: any listing that is ahead of it does not count, and a captured source stalls the cell until it is replaced. Every slot sends all: seven times the bytes and log reads (estimate) | Each slot its own, with 7-byte announcements of the rest. A follower with `q` honest slots then needs no timeout |
| Testimony that its signer withholds | Excerpts for the affected ranges: at least 6 KB a request, mostly key proofs | One more poll of a slot that announced it, which then forwards that signer for 30 s |
| Bounds of a range | Timestamp and index, as the gateway had: a second kind of listing, which must not share the summary's digest | Time only, including the certified reading at each end. The state is a list of time ranges |
| What the slot signs | The chain of differences: cheaper, but a divergence goes unnoticed | The digest of the whole summary. SHA-256 is under 5% of a station's profile, testimony included |
| Later evidence for closed spans | A journal of changes at each slot, which a restart loses | A reading whose verdict evidence can improve keeps its range open |
| A certificate that too few slots list | Reporting it as pending breaks finality; waiting for it never ends, as each poll has new ones | The range is complete as of the previous poll, once that poll's certificates are stable |
| Encoding | `LeafColumns` for each change: no state, so each sensor costs its index and timestamp again, about 120 B per reading (estimate) | An edit script against the mirrored leaf, in the same columns and compressor |

The compressor is DEFLATE, because segments already store it and the verifier is pure Rust. Its state is now reused. `LeafColumns` stays
as the stateless layout, for evidence, one-off summaries and repair: segments store it, so its format is fixed.

## Measurements

The share seen within 60 s in the simulator, with each file's sweep interval. A dash is a run that was not made.

| Scenario | Release 0.2.0 | Follower, window of 5, seed 0 | Follower, window of 3 | Its B per reading |
|---|---|---|---|---|
| `field-hostile-cells` | 45% | 99.27% | 99.86 to 99.98%, five seeds | 69 to 99 |
| `one-injector` | 77% | 99.26% | 100%, five seeds | 50 to 67 |
| `many-readers` | 6% | - | 100% and at least 2,204 point queries, five seeds | 27 to 32 |
| `seal-hour-satellite` | 93% | - | 100%, seed 0 | 28 |
| `declarations-under-load` | 76%; taint after 270 s | - | 99.999%; taint after 12.7 s, seed 0 | 47 |
| `basin-field`, polled as by the gateway | - | - | 99.998%; p99 29.4 s, seed 0 | 47 |

Both follower columns also have the fix of junk repair and the uplink scheduler, so neither is the follower's gain alone. Its own figure is
the gap between certified and seen: 1.8 s at the basin's p99 with polls every 2 s, and 5 to 7 s with polls every 5 s, which is the interval
and a round trip. The worst seed of `field-hostile-cells` misses 99.9% because only 99.91% are certified in time.

On real processes, one cell on loopback with polls every 2 s (one run each): 28 B per reading, and the stations use 1.34 times the CPU of a run
without a reader, which is 2.2 ms a poll. The profile of that is flat: 5% for walking the rows of 933 sensors, mostly cache misses, then
hashing, allocation and the socket. Reaching 1.2 needs a change counter in each series, so that a poll skips the unchanged four fifths.

## Saturated links

In `burst-crash-narrow` saves fill the uplinks, a poll takes 10 to 25 s, and nearly all readings are certified in time. The share seen, in percent:

| Change while a quorum takes about 3 s or more | Seeds 0, 1, 2, 4 |
|---|---|
| None | 87, 81, 75, 92 |
| No excerpts from a slot with announcements (at any latency), and 16 ranges a request | 87, 81, 88, 75 |
| A lease of six latencies | 87, 81, 85, 100 |
| Every slot pushes all testimony | 91, 86, 73, 100 |
| The last two | 98, 100, 93, 100 |
| The last two, and 16 ranges a request | 98, 100, 100, 82 |
| The last two, and excerpts in the class of one-off reads, so that polls do not queue behind them (chosen) | 99.98, 100, 92, 99.94 |

Seed 2 still missed the floor of 99%, and the cause was not the links: its burst spans the full hour. The seal overlapped the first reading of
161 open ranges, so every listing named it, and those sensors stood still until the follower had fetched it. That request came last on a full
link and carried all unsealed testimony again, 700 B a range. The seeds of the table above were not traced, so its rows may reflect seals too.

| Option | Outcome |
|---|---|
| Split the range after the seal | Fresh readings lose one round, and the seal is still fetched. Not built |
| Fetch only the seal, in the follower's class | About 1 KB for each sensor at each seal. Not built |
| The session keeps listing the sealed readings that it has listed, with the seal's times | Chosen. The follower has their testimony, and otherwise the usual request brings the seal. Alone: 87.2 to 100% and 197 to 38 B per reading with seed 2; the worst of five seeds 99.91% |

## Bytes beside hostile members

`field-hostile-cells` reads 66 to 79 B per reading and `one-injector` 58 to 70, on five seeds each. Both **miss the floor of 60**.

- The guess that junk makes a session send whole ranges again was wrong: it repeats rows between follower and replica, not on the wire.
- Of 80 B with seed 3, the two captured slots sent 19. Polling a slot less often when its listings do not count would save part of that. Not built.
- An honest slot's edits take 3.8 KB a poll in the injector's cell and 3.0 KB in the other, because all seven list each injected row and drop it again.
- On 420 updates, DEFLATE at level 9 would save 7% of the columns, and an adaptive order-2 model 16%. Neither reaches the floor, and both
  cost the stations CPU time.
- With seed 0, of 77 B the two captured slots' polls are 17, evidence requests 5 and the honest slots' polls 55. In the injector's cell an honest slot
  sends 78 KB of payloads and 39 KB of indices and timestamps, against 27 and 14 in the other cell. Forged payloads are random, so no
  predictor helps, and even silent captured slots would only just reach the floor. It needs listings that are encoded against another slot's.
- Once a listing with an injected row before its first certified reading no longer counted as enclosed, stations named the previous reading
  too. The pool had pruned its testimony, and asked all seven slots for it: 254 B per reading in `one-injector`. Keeping it gave 70.

In `field-hostile-cells`, 47 of the 49 late readings of seed 3 had been certified only after about 55 s or more. The fix was in the sensor's retries.

## The stations' CPU time

The session's digest is now one SHA-256 over all listings instead of a Merkle root, since no part of it is shown alone. With 7,000 sensors a
cell, 399 stations use 6.8 cores with a gateway and 4.1 without (one run, 60 s and 40 s). That ratio of 1.64 **misses the floor of 1.5**.
At the basin's load, 300 stations on one machine have a ratio of 1.14, 1.16 and 1.33 in three alternating pairs of 20 s.
A poll lists every range again, at about 2 µs each.

A profile of two such cells gave the polls 40% of the stations' time: 25% for reading the rows, and 5% for `memcmp` of two empty lists of seals,
whose masked load from a dangling pointer is slow. Each poll now prefetches the rows of the next sensors, and compares the seals one by one.
With the `dist` profile on one machine, both versions at once, in three alternating pairs of 30 s:

| Version | CPU ms with a gateway | Without | Ratio |
|---|---|---|---|
| 21119e0 | 4,263; 4,836; 5,660 | 2,882; 2,849; 3,256 | 1.48; 1.70; 1.74 |
| With both changes, which were not timed separately | 3,688; 4,248; 4,561 | 2,766; 3,098; 3,434 | 1.33; 1.37; 1.33 |

That meets the floor and misses the target of 1.2. The change counter was not built. Testimony touches a sensor in about half of the polls (estimate),
so it would skip less than the four fifths above, and one missed update of it would hide an acked reading.

## Ranges that never close

Holes and unverifiable readings kept their ranges in memory for good, against I10.

| Option | Outcome |
|---|---|
| Close them after some time | The replica would show `unverifiable` after `query` has found a timely proof, and miss a late backlog |
| Suspend by the age of the readings | The backlog of a long outage is old and active |
| Suspend the ranges without an update for 10 minutes, beyond a budget, and read one again every 10 minutes | Chosen. They count as lagging, so requests go to the stations and stay right. The feed's as-of time falls behind, by hours if many sensors have such ranges |

No random schedule reaches the budget, so only directed tests cover it.

## Wrong guesses

- **Stale listings need no care.** A slot's listing of a range that had since narrowed named readings whose evidence was pruned, so it
  never counted, and the follower asked every slot in turn. Narrowing the listing, and asking a slot that does not deliver last, took
  `field-hostile-cells` from 158 to 89 B per reading. Most of the rest is the injected rows, which every slot lists.
- **A newer evaluation is a better one.** It could rest on summaries older than the range's proof, and lack an acked reading.
- **The ends of a range refute everything.** That holds only if they are certified. A range that was split by time needs the readings outside it.
- **A part of a split range gets a change of its own.** A silent sensor's never did, and its last reading was not reported.
- **Small ranges can always merge.** Eight seals of one reading each are a full listing, so one range was split and merged without end.
- **Every certificate can be written back.** A captured signer can make an excerpt that only readers accept, so a read must not fail for a
  certificate that no slot lists.
- **A count of leaves bounds memory.** One needed leaf pinned a whole padded testimony, and a listing of any length became rows. Each signer
  now has a byte limit, and a listing far longer than the others is used only if they do not suffice.
- **A range that gets its first update is progress.** A tail without a quorum was split, its history read and merged back, every 20 ms.

The random schedules found the second to the fifth within a few thousand seeds. They had never run the gateway's follower.

## Open

One-off reads keep their own page logic in the client, since an exhibit
needs the same `q` summaries for all sensors of a page.
