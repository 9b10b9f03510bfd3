# A season of stages and counters

## The problem

Totals from ratings and counters must equal an independent calculation, and take at most twice as long as those of plain rates.
The earlier check read the exhibit's own rows, so it could not have found a wrong derived value. `benchmarks/check_totals.py` now starts
from the generator's raw values, and rates them with 50-digit decimals instead of the format's integer logarithms.

## Six months

`benchmarks/season.sh 183` has 20 sites of each kind at 10 s. All 11,280 daily and monthly totals were equal, with and without annotations.
These are three alternating runs, on 24 shared cores at a load average of 52 to 151. CPU time includes the kernel's.

| Command | Sites | Wall time, s | Ratio of medians | CPU time, s | Ratio of medians |
|---|---|---|---|---|---|
| `total` | Rates | 29.9, 19.3, 13.5 | | 30, 32, 35 | |
| | Stages | 37.0, 16.3, 15.6 | 0.84 | 33, 36, 37 | 1.13 |
| | Counters | 26.1, 16.3, 17.7 | 0.91 | 39, 39, 43 | 1.22 |
| `exhibit` | Rates | 59.9, 41.4, 38.9 | | 58, 58, 58 | |
| | Stages | 76.3, 59.1, 59.4 | 1.44 | 80, 85, 90 | 1.45 |
| | Counters | 59.1, 41.6, 36.3 | 1.00 | 68, 70, 72 | 1.20 |
| `verify` | Rates | 9.8, 8.6, 7.5 | | 23, 26, 26 | |
| | Stages | 16.2, 13.2, 13.6 | 1.57 | 42, 41, 47 | 1.65 |
| | Counters | 14.3, 10.1, 7.1 | 1.17 | 33, 35, 37 | 1.37 |
| `total --archive` | Rates | 13.6, 16.1, 24.6 | | 70, 69, 66 | |
| | Stages | 19.7, 20.6, 21.8 | 1.28 | 79, 78, 77 | 1.13 |
| | Counters | 18.1, 33.6, 18.6 | 1.15 | 81, 78, 90 | 1.17 |

The load makes wall times vary twofold. Within one round, the worst ratios are 1.80 for `verify` of stages and 2.09 for `total --archive` of counters.
In one run from the archive, `exhibit` had 1.39 for stages and 1.15 for counters, and `verify` 1.36 and 1.31.

Before the changes under [The profile](#the-profile), on 32 cores at a load average of 18 to 58, `verify` took 10.7, 11.8 and 11.3 s for rates,
25.7, 26.3 and 22.9 s for stages (2.29), and 22.0, 20.8 and 16.6 s for counters (1.85).

## The sequential part of `verify`

One thread read, hashed and compared `readings.csv`, counted its lines, and integrated the totals. A stage has a second row with the rating's id,
so the file has 9.1 GB instead of 3.5. The integration now runs beside the comparison, and lines are counted in 8-bit sums. The two changes
came from reading the code, without a profile, and were measured only together, on 28 days:

| Sites | Before, s | After, s | CPU time after, s |
|---|---|---|---|
| Rates | 2.27, 1.95, 1.85 | 1.21, 1.25, 1.03 | 5.5, 5.4, 5.0 |
| Stages | 4.34, 4.53, 4.12 | 2.55, 2.84, 2.55 | 9.3, 10.0, 9.1 |
| Counters | 3.65, 3.96, 3.76 | 2.45, 2.59, 3.33 | 7.4, 7.7, 8.1 |

Plain rates gained as much, so the wall time still missed the target: 2.11 for stages and 2.14 for counters.

## The profile

`perf` showed two different bottlenecks. For stages, the thread that hashed `readings.csv` spent 40% of its time on reading, copying and comparing,
and idled between batches. Page faults for new row buffers took up to 12% of all CPU time. For counters the file was irrelevant: one thread
integrated both totals for 2.0 s, partly in `array::map` calls that were not inlined and in moving the register for every reading.

Each row adds its change to those above it. These are three alternating runs of `verify` on 28 days, in seconds, at a load average of about 25 to 50:

| Change | Rates | Stages | Counters | Ratios of medians |
|---|---|---|---|---|
| None | 1.26, 0.96, 1.26 | 2.45, 3.16, 2.17 | 1.82, 2.18, 2.53 | 1.94, 1.73 |
| A thread that only hashes; comparing without a copy | 0.87, 1.29, 1.12 | 1.70, 1.94, 2.01 | 2.78, 2.00, 2.06 | 1.73, 1.84 |
| A counter's two totals in parallel, by page, with cheaper arithmetic | 1.08, 0.92, 0.96 | 2.20, 1.70, 1.83 | 1.58, 1.52, 1.54 | 1.91, 1.60 |
| Reused row buffers; a rating's id encoded once | 1.00, 1.06, 1.00 | 1.86, 1.62, 1.55 | 1.93, 1.45, 1.68 | 1.62, 1.68 |
| Findings and plots beside the totals | 1.04, 0.92, 1.07 | 1.72, 1.58, 1.83 | 1.21, 1.30, 1.15 | 1.65, 1.16 |

Peak memory rose from 0.33 to 0.43 GB for rates, and from 0.61 to 0.65 GB for stages. At load averages above 60, no single change was measurable.

- The hash cannot be skipped, although the bytes equal the regenerated ones: `SHA256SUMS` must match, and nothing else yields its digest.
- Workers could compare their own ranges with `pread`. That was not built: a ZIP entry has no random access, and with two reads the hashed bytes
  need not be the compared ones.
- The roofline is SHA-256. `sha2` uses the SHA extensions, and OpenSSL reached 1.4 GB/s here, which is 1.0 s for these stages and 0.4 s for these rates.
  Both are about 0.6 s above it, probably because a batch has only seven such pages. Larger batches would cost memory, and were not tried.
  At the roofline the ratio would be that of the files, 2.6, which only a shorter `rating` column can lower.
