# The replica stores facts, and each sensor keeps its own changes

This replaces the stored verdicts and the change log of [the first replica](replica.md).

## Problem

- One injecting station cut the feed to 3.4% in its cell and 3.8% in every other. A feed request awaited every cell and read from the stations.
- A stored verdict was valid only under its records, so a declaration made the gateway read the sensor's history again.
- The feed called a wrong copy complete in four ways. All had one cause: the change log and the state that it described were separate
  entries, and the state was what is in force, which two records can restore.

## The change feed

| Option | Outcome |
|---|---|
| Keep the log of each cell, and commit it with the series | Either 40,000 series are written at each poll, or the feed lags by 5 minutes. A restored log still needs a second check. Not built |
| The earliest changed timestamp of each sensor since a time | One filled hole resends everything after it. Not built |
| Six ranges for each sensor, merged by age, in the sensor's own entry | Chosen |

A merged range alone would resend days to a client that was away for an hour. Each range therefore also keeps its greatest delay from
timestamp to logging, and a cursor of any age repeats about that much. The log's times are not before the stations' clocks, so the cursor of
another gateway needs no shared state: its as-of time, less a minute, is a time in this log. A restart is the same case.

Upserts cannot express a row that vanishes, leaves a selection or is renamed, so responses have `removed`. Listing every range there would
have cost each live row a delete, so only those with a possible removal are listed.

The gateway no longer polls more rarely when nobody asks. The first request after a pause had to wait for every cell, which contradicts
their isolation. The cost is five times the polls of an unused gateway.

With one injecting station on narrow links, two runs of 22,000 readings a cell gave 99.991 to 100% within 60 s in its cell, with a p99 of 31 to
35 s, and 100% and 29 s in the other. The stations' repair and the read protocol changed too, so this is not the feed's gain alone.

## Facts

A reading with seven signed times is about 200 bytes in memory. With times relative to its timestamp, the evidence mostly repeats the previous
reading's, and only differing bytes are kept. Two days of 2,000 sensors at 10 s, from seals, take 2.7 bytes a reading. Compressing every
hour was a mistake: for 7.2 million hours of one reading each, the import took 562 CPU-seconds, with the compressor's reset at the top of
the profile. With hours below 256 bytes left as they are, it takes 288.

## The cost of following

All runs are of real processes on a machine with a load average of 60 to 180, with one client of the basin feed, and sensors at 10 s.
One run each.

| Version | Sensors | Cores | Resident memory |
|---|---|---|---|
| 0.2.0, which fell behind | 400,000 | 2.3 to 3.1 | 4.1 GB |
| The first follower of the client | 56,000 | 0.76 to 0.86 | 840 MB |
| Testimony shared by its leaves; equal listings parsed once; a certificate's time computed once; one evaluation for the answers that have arrived; a search from the expected index; facts kept only for certified readings | 56,000 | 0.39 to 0.43 | 520 MB |
| Exact capacities of the mirrors and the pool | 56,000 | 0.31 to 0.37 | 490 MB |
| The same | 28,000 | 0.19 to 0.24 | 251 MB |
| The same with 4 worker threads instead of 32, before the exact capacities | 56,000 | 0.39 | 470 MB |
| The same with `MIMALLOC_PURGE_DELAY=0` | 28,000 | 0.27 | 199 MB |

A run of 10 minutes with 28,000 sensors shows what the short ones hide: 330 MB and 0.24 cores after 5 minutes, and 450 MB after the first
seal. The pool kept the key proofs of each sensor's sealed leaf, 5 KB. Dropping them gained almost nothing (432 MB), so the cause is elsewhere.

The six changes of the third row were built together, because a build took five minutes; their separate gains are unknown. That is about 60 µs a reading and
8.5 KB a sensor. For 400,000 sensors the short runs extrapolate to 2.4 cores and 3.4 GB, and the long one, whose fixed costs then count 14 times,
to 3.3 cores and 5 GB or more. That **misses the floor of 2 GB**, and leaves that of 2.5 cores unproven. That size was not run.

By the sizes of the types, a sensor needs 1.3 KB in the seven mirrors, 1.1 KB of testimony, 1 KB in the follower's range, 1.1 KB in its series
and 0.9 KB in the registry and the catalog. The allocator holds the rest for the updates and responses of the last second. One listing for
all slots that agree, and readings packed as in the replica, would save about 2 KB. The profile is flat: SHA-256 has 10%, mostly for the
Merkle tree of each slot's summary at each poll, allocation 9%, and the rest is cache misses in passes over all sensors.

## 40,000 readings a second

399 stations and 400,000 sensors on three machines of 8 cores, and the gateway on a fourth, with a client that reads the whole feed every second.
Release builds without link-time optimization, one run of 6 to 22 minutes each. Cells seal every 10 minutes at this load. The same binary
varied between 2.0 and 3.2 cores within one run, so only large differences count. Except in the last row, the sensors shared the gateway's machine.

| Version | Cores between seals | GB before the first seal | Peak GB |
|---|---|---|---|
| 0.3.0 | 3.4 to 3.9 | 3.2 | 4.4 |
| Each mirror's listings in one buffer, a flat digest, no seal fetches, series in an array, one evaluation a round. A second gateway overloaded the machine | 2.3 to 2.5 | 3.2 | |
| Threads of their own for the followers, one task that stores, mirrors that keep their allocation, ranges in an array | 2.0 to 3.2 | 2.1 | 2.6 |
| The allocator releases single pages, reused listing buffers, an ordered record index | 2.3 to 2.7 | 1.9 | 2.4 |
| No room kept for sealed readings | 2.2 to 2.8, mean 2.52 | 1.8 | 1.94 |

Without the feed's client the last row takes 1.9 cores. So memory meets the floor of 2 GB, the CPU time is 1% above that of 2.5 cores, and both
**miss the targets** of 1. The changes of a row were built together, because a build and a run took ten minutes.

- `block_in_place` in each update kept moving the followers among 80 threads, each with its own heap. A heap profile of three cells extrapolates to 1.4 GB of live data.
- Transparent huge pages gained no time and cost 0.3 GB, in the overloaded run.
- `MIMALLOC_PURGE_DELAY=0` costs half as much CPU time again during an import.
- The profile is flat: evaluation 37%, the feed 20%, decoding updates and testimony 20%, the series 15%. The largest function, the allocator
  with 10%, waits for cache misses. Each reading is evaluated at least twice, with every claim of its range. One core would need an evaluation that
  handles only the changed readings, and one listing for all slots that agree.
- A sensor now takes 3 KB: 1.2 of testimony, 0.6 in the mirrors, 0.7 in its series and 0.5 in its range. The registry and the catalog add 0.4.

A day's export of 40,000 sensors first peaked at 2.1 GB, all of it from the import. An unchanged range kept the room that its evaluation had
reserved for the 360 readings of a seal, 20 KB a sensor. Without it, and with import batches of 32 MiB, the peak is 0.9 GB.

## The shipped build at 40,000 readings a second

`--profile dist`, 399 stations and the sensors on three machines of 6 cores, and the gateway on a fourth of 8, with an MTU of 1,500.
`benchmarks/gateway_load.py` is the client. One run of 12 minutes each, on different machines with the same processor model. Both include one
seal of nearly every cell, and both saw every reading of a sample of 1% within 60 s.

| Version | Mean cores | Intervals of 30 s; while archiving the seals | GB between seals; peak |
|---|---|---|---|
| 21119e0. A second gateway shared its machine for 155 s | 2.37 | 2.09 to 2.49; 2.90 | 1.83; 1.90 |
| With the four changes below | 1.86 | 1.71 to 2.00; 2.48 | 1.82; 1.95 |

Both floors hold, that of memory by only 2.5%, and both **targets are missed**. No run reached a second seal. Side by side on one loaded
machine with 84,000 sensors, the two versions took 0.35 and 0.30 cores, so a part of the difference above may be the machines'.

A build took 8 to 14 minutes, so the changes were not timed separately. These are their functions' shares in the two profiles, as cores:

| Change | Functions | Before | After |
|---|---|---|---|
| The record index keeps the topics of each sensor in a tree of their own; one allocation less | `VerdictContext::new` | 0.13 | 0.08 |
| Temporary values on the stack | The allocator's fast path | 0.20 | 0.10 |
| Prefetching, one to four sensors ahead | `copy_listing` | 0.15 | 0.04 |
| The three together | `evaluate_ranges` | 1.11 | 0.73 |
| The feed skips its search in an unchanged cell | `add_cell_rows` | 0.27 | 0.23 |
| Rejected: `postcard::to_io` into inline buffers. The second run has it, and the code does not | `Run::extend_to` | 0.12 | 0.17 |

Transparent huge pages, side by side with 84,000 sensors, saved 5% of the time and cost 9% of the memory, so they stay off.

**The roofline.** One core is 25 µs a reading, and the gateway takes 46. Hashing and signatures, which the protocol fixes, take 3.5 µs. Each
poll rewrites seven mirrors of every sensor, and each reading is evaluated and stored when it is pending and again when it is verified. The
profile is evaluation 39%, decoding updates and testimony 27%, the series 13% and the feed 13%. No prefetch removes that work: the target needs
the two redesigns above, one listing for all slots that agree and an evaluation of only the changed readings. For memory, the registry, the catalog and
the empty state already take 1.1 GB in the first 30 s, with few readings.

**A wrong experiment.** The second gateway of the first run was to test huge pages, but started 6 minutes behind. It caught up at up to 210,000 readings/s
on 5 cores and peaked at 3.8 GB, 0.35 of it in huge pages. A catch-up's memory at this size is therefore well above the floor.

## Mistakes

- The import dropped the old rule that a sensor with uncertified rows is read from the stations, because refuted rows are omitted anyway. Those
  of a declared sensor are not, and the original's acked readings can be the ones that lose the fork. The promise check found it.
- The first version stored every row that a captured station had invented in a closing range.
- A hole kept each testimony around it alive, with all its leaves and its tree.
- A request waited the full 500 ms for its own poll, because the follower's clock rounds down and the poll seemed older than the request.
  `latest` took 0.5 s for 2,000 sensors as for 10,000, which gave it away.
- Reopening a reading only when a request met it showed `pending` to the first client after a declaration. The gateway now looks at once.

## Still open

- Each update has all readings of its open range, so junk makes the follower deliver many rows again.
- A row without a certificate that arrives in a closed range reaches the feed only within the margins for declared sensors.
