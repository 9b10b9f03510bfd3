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

Both ratio targets are still missed. At 100 rows per request PostgreSQL appends a row on three servers for 8 µs in total. pastnet spends
17 µs on seven, each of which checks a witness, records seven testimonies and seals the reading. After the fix the profile is flat: BLAKE3
11%, recording testimony 8%, rebuilding its leaves 5%.
