# Totals from daily rollups

The history table had exact daily volumes, and the gateway still integrated every reading, and refused more than 50 million.

## When a day may be served

A stored day is wrong after a newer record, or after a reading that the table lacks. Its fingerprint shows the first. For the second:

| Option | Why not |
|---|---|
| Trust the table once it is recent enough | A late reading is missed for a pass, and an old manifest has a valid MAC |
| Only days inside chains | A chain excludes its two ends, and a replaced device has none after its last reading, so every later day of its site would be read as rows |
| **Compare the time between chains with the replica** | Chosen. That is usually the chains' two end readings, which the index has. Anything else is read from both and compared |

A rate's day depends on 1.5 sample periods before it. A counter's depends on all that the writer read for its partition, because a silence has no bound.

Days do not simply add up:

- An exception that has a reading exactly at midnight is cut if an integration starts there, and would count twice. Such a seam is integrated again. The differential test met 41.
- One overlap of two meters refuses `total_without_annotations` in every period. A site where that can happen is read as rows.
- Daily statistics have no row for a channel that the description does not list, and summaries lost it. Such a day is now marked, and read as rows.

For plots, each day also stores its two extreme readings. A day with a record's start or end, an unverified row or six silent hours is read as rows.

## Measurements

[The table](../docs/spec/history-table.md#speed) has the results.

- The benchmark's peer was at first four times too large, 1.52 against 0.54 bytes a reading on a small history, because DuckDB chose dictionaries for indices and values.
- The earlier benchmark sorted all rows in one query. This one sorts 16 million at a time.
- Chunks of 256 KiB instead of 8 KiB took the export of 1,100 days of one sensor from 1.26 s to 1.12 s, the medians of nine runs on 8 cores. The table is from before that change.
- The text columns are now encoded from their runs. What that gains by itself was not measured.

## What misses its floor, and why

| Row | Likely cause | Next step |
|---|---|---|
| Totals of a cell up to the last closed day | A counter's last four closed days are not final, and their rows need four more days before them: 317 counters read about 22 million readings | Store what each day really depends on, which is usually one further day |
| A day of a merged month | Each sensor's month is one row group, and is decoded whole | Row groups of about a week |
| One sensor's decade as Parquet | Each row becomes a `Fact`, a `Reading` and a buffered row, in vectors of a month each | Convert columns to columns where no record applies |

The export of 1,100 days keeps 7.5 cores busy, at about 0.9 µs of CPU a row, so a decade should take under 4 s. It took 9 s on 2.5 cores. The cause is unknown: first check whether `plan_parts` divides it.
