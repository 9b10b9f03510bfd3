# Compact evidence

## Problem

An exhibit had each signature with its 704-byte key proof, in base64, for every sensor and for every hourly summary. A decade of one hourly sensor took 630 MB. The archive held each
seal as one object, so a reader of one sensor fetched all 952: about 1.85 GB for a year.

## The exhibit

| Option | Bytes an hour, for a 15-minute meter in a full cell | Result |
|---|---|---|
| JSON, with a table of key proofs | About 1,400 | Rejected. Base64 alone takes a decade past 100 MB |
| Binary. The period keys of an epoch share one proof, and a summary's list of seals is a run of its page's leaves | 97 a signature, 320 of audit path, and about 55 of leaf and framing | Taken |
| The same, with only `q` signatures of each seal | About 930, or 82 MB a decade | Rejected, although only it meets the goal of 85 MB. Three declared signers void a seal with five signatures, and five one with seven |
| Half-aggregated Ed25519 | 32 fewer a signature | Rejected. It needs the batch equation, which accepts other signatures than a single verification, and which the Python verifier's library lacks |
| A signature for each week or month | About 400 | Rejected. It falls to a later capture, and proves a later time |

The encoding is lossless, also for forged key proofs, so the verdict rules, the mutation tests and the JSON form of pages in `exhibit.json` are unchanged.

The verifier had checked batches of 8 MiB of JSON behind a barrier. A month's page at 10 s expands to about 60 MB of readings and rows, so that would have needed over 1 GB. It now starts a task for
each page while the pending ones are estimated below 112 MiB.

## One proof for a month

An ordinary summary ends after 1 MiB of the station's work, because acks wait meanwhile. That is 220 hours of one sensor, so a month would have taken about 4,500 summaries of each member, and 685,000
reads of a segment's header. The lists of hashes are 22 MB from each member. Instead a station keeps the leaf hashes of 64 sensors between requests, lists its segments and its ledger again in the
last one, and sends one root for each sensor.

The first design had one entry for each sensor. An exhibit of three days would then have needed, and disclosed, the whole month. Falling back to the hourly checkpoints for partial months
cost up to 47 MB at the two ends of a year. The summary therefore has 32 entries for each sensor under one signature: the month and its days.

The second design recomputed all 32 entry hashes from the month's leaves. A reader of one day, such as the writer of the history table, then decoded 30 days, and one late reading voided the whole month. The
checkpoint now stores those hashes, which is 1 KB for each sensor.

## Packs

| Layout | Proof stored for each leaf | Read for each hour of one sensor |
|---|---|---|
| Each leaf with its audit path | 320 bytes, which is as much as the leaf at 10 s | 320 |
| The upper five levels once for each seal | About 160 | 1,120 |
| Joint paths of eight sensors | About 72 | About 576. Taken |

Putting the summaries into the pack was the first plan. Then a pack would have been the only copy of some evidence, and a new archive could not have done without hourly checkpoints.
A pack now only speeds up the step from a seal's name to its excerpt. It records each seal's size, because the audit adds signatures to a seal after declarations.

## Old time in `query` and `total`

| Option | Result |
|---|---|
| Fresh summaries from the stations, and excerpts from the archive | Rejected. Each member still opens 87,600 segments for a decade |
| Trust the month checkpoint, and compare digests of the lists of seals | Rejected. A pack cannot prove that a sensor has no leaf in a listed seal, and unsealed late readings are in no list |
| Use only runs of verified, consecutive indices, and ask the cell about the rest | Taken. It needs no trust in the archive, and no new request |

A sensor that skips an index more often than every six hours is read from the stations alone.

## A new archive

It took 11 times the seals' bytes: each seal once, again from up to six members for their signatures, again as the excerpts of its checkpoint, and five summaries. Signatures now have a request of their own,
and closed time gets only month checkpoints. The time after the last closed month, up to 37 days, still gets hourly ones, whose reads fetch the excerpts again.
With `benchmarks/year_ten`, 365 days of two cells of 18 sites then took 1.36 times the seals' bytes, and the busiest member sent 1.02 times the mean. An archive of only a few days has only hourly checkpoints, and costs more.

Each hourly checkpoint still has the ids of all the cell's records from each member, so its size grows with the registry.

## Measurements

Single runs of `benchmarks/evidence.sh`, pinned to 8 cores, with warm caches. The machine had a load of 160 to 300 on 32 cores, so only CPU times and bytes are given: wall times were up to twice the CPU times.
"Before" is the same program with the encoding and the reader of 0.5.0, since that release cannot read the aged registry.

| 3,609 days, in a cell of 18 sites | Before | Now | Roofline |
|---|---|---|---|
| Evidence of a 15-minute meter, with the same 345,080 rows | 4,311 MB | 74 MB | About 68 MB: 96 bytes for each signature, the paths and the leaves |
| To make it from the archive | 179 CPU-s | 46 CPU-s | 33 CPU-s: 520,000 signatures at the 63 µs that one took under this load |
| To verify it | 114 CPU-s | 37 CPU-s; from its ZIP file 41 to 46, in 372 MB | 33 CPU-s, or 4.1 s on 8 cores |
| Its daily totals from `total` | 41 CPU-s, and all evidence over the links | 35 CPU-s, and only the gaps and the ends over the links | 27 CPU-s, for five signatures of each seal |
| The same for a sensor at 10 s | | 45 CPU-s, of which about 6 are one task | 27 CPU-s, or 3.4 s on 8 cores |

Most of the 4,311 MB were the record ids in each hourly summary.

| In a full cell | Now | Roofline |
|---|---|---|
| Read from the archive for 360 days of a sensor at 10 s, by `strace` | 10.5 MB of packs, 1.0 of month checkpoints, 0.3 of others, and 6.1 of records | 9.2 MB at 0.46 bytes a reading |
| Evidence of a 15-minute meter for 360 days | 8.8 MB | 8.4 MB |
| 92 days of 20 sites at 10 s, a third of them with ratings: to make | 22.5 CPU-s | About 3 s, the one thread that hashes 2.7 GB of rows |
| To verify | 17 CPU-s and 345 MB | The same |
| A month of packs, beside 30 MB of seals, most of them of slow sensors | 77 MB | |
| A member's CPU time for a month checkpoint | At most 6 s | |

At first each page's task also encoded its rows. With ratings a reading has 350 bytes of rows, and verification took 611 MB. Rows are now encoded in windows of 65,536 readings.

Ed25519 is over half of all CPU time. Its batch equation would halve that, and is not used because it accepts other signatures.

## On an idle machine

Three runs of fca50875 with the `release` profile, in order, on an idle machine with 32 cores. The commands and the stations were pinned to the same 8. The floors are for cold caches and, for the decade, for a full cell.
**These runs had warm caches, and the decade a cell of 9 sites**, so "met" holds only for that.

The season is the history and the exhibit of `benchmarks/season.sh 183`, alternating with 14f16f8d (0.5.0). Its counters were not timed.

| 20 sites at 10 s, in seconds | 0.5.0 | 0.6.0 | Median | Floor |
|---|---|---|---|---|
| Rates: to make from the stations | 29.9, 23.9, 24.6 | 25.7, 25.4, 29.1 | 25.7 | 20, **missed** |
| To verify | 5.0, 4.8, 5.0 | 5.7, 5.1, 6.5 | 5.7 | 8, met |
| Rates: to make from the archive | Not run | 12.4, 12.5, 13.5 | 12.5 | 20, met |
| To verify | Not run | 5.2, 5.1, 5.0 | 5.1 | 8, met |
| Stages with ratings: to make from the stations | 49.7, 34.7, 34.7 | 35.1, 34.7, 35.8 | 35.1 | 20, **missed** |
| To verify | 8.2, 7.3, 7.1 | 7.7, 8.3, 8.1 | 8.1 | 8, **missed** |

From the stations, 0.6.0 is no faster than 0.5.0, and the command keeps under two cores busy. The evidence shrank from 892 to 241 MiB, and the peak memory of `verify` from 689 to 276 MB.

The decade is 3,609 days of `build_history --shape long --cells 1 --sensors 9 --full-sensors 3`, with all closed months finished. `benchmarks/evidence.sh` measured the 15-minute meter. Release 0.5.0 cannot read that registry.

| A decade, in seconds | Runs | Median | Floor |
|---|---|---|---|
| Daily totals of a site at 10 s from `total` | 8.7, 8.7, 9.1 | 8.7 | 10, met |
| The same for a 15-minute meter | 5.4, 5.1, 5.3 | 5.3 | 10, met |
| The same with `--archive` and `--as-of` | 11.8, 11.1, 12.2 | 11.8 | 10, **missed** |
| The meter's exhibit from the archive, with 71 MB of evidence: to make, in up to 822 MB | 17.6, 16.3, 17.7 | 17.6 | 60, met |
| To verify, in up to 381 MB | 4.8, 4.5, 5.3 | 4.8 | 30, met |
| To verify its ZIP file, in up to 399 MB | 5.2, 4.7, 5.8 | 5.2 | 30, met |

`total --archive` read 893 MB of files, and `total` 90 MB. This archive has a checkpoint of every hour, as one has that a gateway wrote over the years. In four years of the same shape, `strace` showed that `exhibit --archive` reads
all those in its range, although each month has a pack and a month checkpoint: 72 MB for 360 days, beside 9 MB of packs. That **misses** the floor of 40 MB for a sensor-year. The cause was not traced.

Once, on those four years, the first gateway wrote no file from 0.3 s after its start until it was stopped about two minutes later, and logged no warning. After a restart it finished the months.
Over 30 further first starts, most of them on 100 days, did not repeat that, and the cause is unknown.
