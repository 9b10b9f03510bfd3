# Comparing with PostgreSQL and etcd

**Problem.** Repeated runs on a shared machine differ by up to 1.75 times, and a peer with default settings is easy to beat.
`benchmarks/peers/compare.py` therefore alternates the systems, counts server CPU time instead of wall time, and tunes each peer first.

| Choice | Effect, in readings per CPU-second (3 s tuning runs) |
|---|---|
| PostgreSQL with 256 connections and a 20 ms `commit_delay`, against 16 and none | 4,000 against 1,642 at 4,000 readings/s |
| etcd with one Go thread, against three | 4,974 against 3,859, saturated with one reading per request |
| No index in PostgreSQL, and the peers' load generator on other cores | Not measured separately; both favour the peers |

The best candidate was often the one with the most batching, so a still longer commit delay might help PostgreSQL further.

## What the comparison found

With 100 readings per frame pastnet was slower than with one: 19,850 readings per CPU-second against 26,520. The wrong first guess was
start-up cost in a short run. A profile showed 50% in BLAKE3. Frames go to different origins and overtake each other, and every window of
a late frame lay behind the sensor's cursor and sought its keys from the seed again. One extra cursor for each pass over a sensor's windows
raised that workload from 18,586 to 50,298 (one run each).

At 100 rows per request PostgreSQL then appended a row on three servers for 8 µs in total. pastnet spent
17 µs on seven, each of which checks a witness, records seven testimonies and seals the reading. After the fix the profile was flat: BLAKE3
11%, recording testimony 8%, rebuilding its leaves 5%.

## After the work on speed

Medians of three alternating 15 s runs, in readings per CPU-second. [docs/performance.md](../docs/internals/performance.md) has the latest ranges.

| Workload | fc23452, shared machine: pastnet, PostgreSQL, etcd 3.4.23 | Ratio to the best | 27d16be, idle machine: pastnet, PostgreSQL, etcd 3.4.16 | Ratio to the best |
|---|---|---|---|---|
| 4,000 readings/s | 6,134; 2,944; 2,879 | 2.1 | 9,124; 5,172; 2,588 | 1.8 |
| Saturated, one reading per request | 41,149; 4,594; 7,323 | 5.6 | 55,197; 5,379; 7,375 | 7.5 |
| Saturated, 100 per request | 59,057; 129,377; 12,378 | 0.46 | 116,740; 157,404; 15,516 | 0.74 |

PostgreSQL's figures are 17 to 76% higher on the idle machine, so the two sets do not isolate pastnet's gain, and the paced ratio fell.
PostgreSQL chose 256 connections with a 20 ms `commit_delay` when paced and 32 with 2 ms when saturated; etcd chose one Go thread.

Both ratio targets, 10 and 2, are still missed. A row at 100 per request now costs 6.4 µs in PostgreSQL and 8.6 µs in pastnet.
[notary-speed.md](notary-speed.md) has the roofline.

## Release 0.6.0 against 0.5.0

On an idle machine with 32 cores, three rounds each ran `measure_pastnet` on 14f16f8d (0.5.0), and then `compare.py --cores 6 --duration 15 --repeats 1` on c2787a32. Both had the `release` profile.
The runs are in order, and [the manual](../docs/internals/performance.md#peers) has the medians.

| Readings per CPU-second | 0.5.0 | 0.6.0 | PostgreSQL 18.6 | etcd 3.4.16 |
|---|---|---|---|---|
| 4,000 readings/s | 15,831; 16,483; 15,320 | 14,004; 14,440; 15,079 | 6,881; 4,357; 6,349 | 2,591; 2,596; 2,664 |
| Saturated, one reading per request | 51,791; 50,204; 46,599 | 39,131; 40,364; 41,088 | 5,917; 5,751; 5,480 | 7,743; 7,311; 7,030 |
| Saturated, 100 per request | 109,268; 110,432; 104,461 | 104,256; 100,246; 96,909 | 168,886; 158,135; 173,349 | 17,720; 17,099; 15,128 |

| Thousands of readings/s | 0.5.0 | 0.6.0 | PostgreSQL 18.6 | etcd 3.4.16 |
|---|---|---|---|---|
| Saturated, one reading per request | 152; 94; 142 | 127; 106; 120 | 10.2; 10.2; 10.1 | 12.7; 12.0; 11.6 |
| Saturated, 100 per request | 290; 295; 290 | 275; 273; 259 | 512; 722; 649 | 46; 45; 39 |

Per CPU-second, the medians of 0.6.0 are 9, 20 and 8% lower, and no range overlaps that of 0.5.0. The loss was not profiled. Both ratio targets are still missed.

The peers were tuned again in each round. PostgreSQL chose 256 connections with a 20 ms `commit_delay`, except at 100 per request, where each round chose another setting. etcd always chose one Go thread.
