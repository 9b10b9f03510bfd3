# A season of stages and counters

## The problem

Totals from ratings and counters must equal an independent calculation, and take at most twice as long as those of plain rates.
The earlier check read the exhibit's own rows, so it could not have found a wrong derived value. `benchmarks/check_totals.py` now starts
from the generator's raw values, and rates them with 50-digit decimals instead of the format's integer logarithms.

## Six months

`benchmarks/season.sh 183` has 20 sites of each kind at 10 s. All 11,280 daily and monthly totals were equal, with and without annotations.
These are three alternating runs from local stations, on 32 shared cores at a load average of 18 to 58. CPU time includes the kernel's.

| Command | Sites | Wall time, s | Ratio of medians | CPU time, s | Ratio of medians |
|---|---|---|---|---|---|
| `total` | Rates | 8.9, 10.0, 8.8 | | 45, 45, 42 | |
| | Stages | 9.3, 11.3, 10.9 | 1.23 | 48, 46, 42 | 1.04 |
| | Counters | 8.6, 10.7, 8.5 | 0.97 | 54, 57, 50 | 1.22 |
| `exhibit` | Rates | 30.2, 34.3, 35.1 | | 61, 67, 61 | |
| | Stages | 45.6, 47.2, 44.8 | 1.33 | 89, 90, 84 | 1.46 |
| | Counters | 42.0, 50.7, 37.7 | 1.22 | 80, 80, 72 | 1.31 |
| `verify` | Rates | 10.7, 11.8, 11.3 | | 34, 36, 33 | |
| | Stages | 25.7, 26.3, 22.9 | **2.29** | 65, 67, 58 | 1.92 |
| | Counters | 22.0, 20.8, 16.6 | 1.85 | 49, 46, 40 | 1.34 |

In one run from the archive, every ratio of CPU times was below 1.4, and so were those of wall times except for `verify` of stages, at 1.43, and `total`.
That took 7.7, 30.6 and 16.7 s with 80, 89 and 88 s of CPU, at load averages of 28, 75 and 41. It was not repeated.

## The sequential part of `verify`

One thread read, hashed and compared `readings.csv`, counted its lines, and integrated the totals. A stage has a second row with the rating's id,
so the file has 9.1 GB instead of 3.5. The integration now runs beside the comparison, and lines are counted in 8-bit sums. The two changes
came from reading the code, without a profile, and were measured only together, on 28 days:

| Sites | Before, s | After, s | CPU time after, s |
|---|---|---|---|
| Rates | 2.27, 1.95, 1.85 | 1.21, 1.25, 1.03 | 5.5, 5.4, 5.0 |
| Stages | 4.34, 4.53, 4.12 | 2.55, 2.84, 2.55 | 9.3, 10.0, 9.1 |
| Counters | 3.65, 3.96, 3.76 | 2.45, 2.59, 3.33 | 7.4, 7.7, 8.1 |

Plain rates gained as much, so the wall time still misses the target: 2.11 for stages and 2.14 for counters. The CPU time meets it, at 1.73 and 1.42.
SHA-256 of one file is sequential, so with enough cores the ratio of stages should tend to that of the files, 2.6. Not tried: a shorter `rating`
column, which changes the format, and a thread for each of a counter's two totals.
