# Fresh readings beside a backlog

## The problem

After three members on narrow links had been disconnected for two hours, with 950 sensors, fresh readings were timely again only after 293 to 322 s. After 72 hours with 30 sensors it took
12 minutes. We suspected that the follower reads the backlog's changes first.

A temporary build printed the bytes by kind, each round of the follower, and the certified and the seen delay of each half minute's samples. Fresh readings had their certificates within 37 s throughout. But up to
950 of the follower's recent ranges awaited the stations' listings. A slot signed fresh and old readings in one testimony, and a peer rebuilds a testimony only as a whole. It often lacked 1 to 12 of 14,000
readings: those of a short stretch for which it has no witness. It then waited 9 s, and fetched everything.

## Changes

These are single simulated runs, and the steps are cumulative. The small load is 30 sensors at 1 s after three hours.

| Step | Two hours: timely again; backlog | Small load: timely again; backlog; fetched testimony |
|---|---|---|
| Before | 293 s; 554 s | 369 s; 241 s; 37 to 51 kB/s |
| The readings of the last 60 s get their own testimony | 9 s; 575 s | 0 s; 209 s; 32 to 52 kB/s |
| A peer fetches only the readings that it lacks | 10 s; 467 s | 0 s; 179 s; 9 to 10 kB/s |

Two more causes showed on the way.

| Cause | Change | Gain |
|---|---|---|
| One reading from before the outage makes the backlog's seal overdue. A session charged its leaves twelvefold for the kept testimony, so each poll covered one of 300 ranges | A session pays only for its scan | The backlog of 72 hours was seen after 493 s instead of 1,132 s |
| Each evaluation of a small range sorted all readings of the leaves that overlap it, which took over half of the simulation's time | Readings outside the range count only if they contradict one in it | Not measured apart |

## What did not help

| Attempt | Result |
|---|---|
| Testimony waits 25 s for its readings instead of 8 | The readings never come, so it was fetched later |
| A recent range waits only 8 s for announced testimony | No change with six sensors at 1 s: timely after 90 s |
| The follower's pool evicts a backlog's leaves before recent ones | 55 s instead of 33 with three sensors at 100 ms, and no change on two other seeds |
| A scenario of a minute that misses `timely_again` on the old code | Five shapes all passed it. `outage-partial` therefore also limits the follower's bytes, which were 55 a reading before, and 72 with the second step alone. A unit test covers the separate testimony |

With so few sensors, a trace showed a further cause. A last range with a recent proof is read from its start, 256 readings a round, until that proof is 2 minutes old.

## Results

No complete run lost a reading or skipped a sample. The links are narrow, unless the row names others. **Bold** figures miss their scenario's expectation.

| Scenario | Seeds | Timely again after, s | Backlog seen after, s |
|---|---|---|---|
| 950 sensors, three members away for 2 hours | Its own | 10 | 487 |
| 30 sensors, all away for 72 hours | Its own | **1,445** | 493 |
| 7 sensors, 72 hours, two members 75 minutes longer; unlimited links | Its own | **403** | 105 |
| 100 sensors, 40 minutes, two members 14 minutes longer; unlimited links | 0 to 4 | 0, 0, 0, 0, 0 | 46, 51, 52, 45, 39 |
| The same, polled every 20 s | 0 to 4 | | 57, 40, 65, 47, 50 |
| 3 sensors, 2 hours, and the reader away while the holes fill; unlimited links | 0 to 4 | 0, 0, 0, 0, 0 | 32, 23, 20, 17, 17 |
| `backhaul-outage-45m` | 0 to 4 | 23, 37, 0, **78**, 0 | 282, 306, 258, 261, 264 |
| `overload-narrow` | 0 to 4 | 0, 0, 0, 0, 0 | 142, 172, 142, 129, 134 |
| `outage-partial`; 27, 34, 40, 45 and **46** bytes a reading | 0 to 4 | 0, 0, 0, 0, 0 | 137, 131, 167, 163, **180.4** |

| Without limits on time, on seeds 0 to 4 | Seen within 60 s |
|---|---|
| Three adjacent stations off for 60 of 75 minutes; cellular links | 19.9, 20.2, 20.2, 19.7, 20.1% |
| One cell of three at 20 times its load for 3 minutes; mixed links | 88.1, 86.7, 87.2, 87.9, 83.9% |
| One cell of 7,000 sensors; cellular links | 100% on each |

- **The two misses after 72 hours are one reading each**, 16 and 5 minutes after the backlog. Their certificates took at most 42 and 35 s on a lossy radio, and the follower polled every 20 and 30 s, so they were seen after 60
  and 62 s. In such a small cell one reading is more than 0.1% of a minute. The second scenario passed before these changes, and the first passed before the change to sessions.
- **In seed 3 of the 45 minutes**, 100 recent ranges lacked evidence for 110 s, and no fetch completed meanwhile. A fetch of over 16 ranges has the class of the backlog's fetches, so it probably queued behind one.
- Three members away for six hours skipped no sample, before these changes. That run ends before its drain.
- 950 sensors for 72 hours were not simulated. Two hours take ten minutes of CPU time.

## The testimony of an overdue seal

An hour of 950 sensors has 1.7 million leaves of testimony. They exceeded the decoder's limit of 64 MiB, so the seal's kept testimony silently counted as absent. By computation, 32 sensors also exceeded the limit on excerpts. A station now
visits one statement at a time. A read from the archive still stops at 256 MiB of excerpts, which is about 60 sensors of one such seal.

The leaves now share one buffer. A station still peaked at 161 to 169 MB for such a seal, in a build with assertions, so the bug storage-6 stays open.
