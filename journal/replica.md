# The gateway's replica: closed spans and mirrored listings

## Problem

Every read went to the stations, at about 1,000 bytes a row. The latest value of 40,000 sensors took 3.5 minutes. A copy at the gateway
must cost the stations at most 100 bytes a reading, show a declaration within 5 s, and never hold a wrong `verified`. The roofline is
about 2 bytes of value in each of seven listings, plus each block's signatures once.

## How to know that nothing is missing

| Option | Cost | Outcome |
|---|---|---|
| Repeat the ordinary query for the last minute, every 2 s | About 2,000 bytes a reading (estimate) | Rejected |
| A change journal in each slot | New durable state, with a position that a wiped or restored disk invalidates | Rejected |
| Compare digests of the whole ledger | Work in each poll that grows with the unsealed readings | Rejected |
| Poll only the open spans, as differences against a listing that both sides mirror | 45 to 59 bytes a reading | Chosen |

Two certified readings with consecutive indices prove that nothing between them can be certified. So history needs no proof of its own,
only the registry, and the proof that expires covers one short tail for each sensor. [The design](../docs/internals/replica.md) has the rules and
the current figures.

The replica stores evaluated readings under a MAC, not their evidence. Checking signatures again costs 2.2 CPU-seconds for a sensor-year,
and the archive already keeps the seals. The price: exhibits, and hours that a new declaration concerns, are read from the stations.

## Engine

SQLite stores the entries. The aggregation is Rust, because an entry's MAC and its validity under the declarations must be checked before
it is summed, which an SQL aggregate would skip. A time-weighted statistic can be appended to the one before it, so rollups and raw
readings share one function. A value holds for at most the sample period; otherwise the value before an outage would weigh as much as the
outage.

Metrics use `prometheus`, not `prometheus-client`. The latter writes only OpenMetrics, and `promtool check metrics` parses format 0.0.4.

## Changes and their gains

One run each unless stated, on a machine with a load average above 100.

| Change | Before | After |
|---|---|---|
| Poll the source of testimony again when the other slots list more than it has proved | 522 bytes a reading on the satellite profile | 58 |
| A rollup for each whole UTC day, beside the hourly ones | 6.4 to 10.4 s for 30 daily means of 10,000 sensors (three runs) | 3.4 to 3.9 s; 7.5 s in another time zone |
| When the source fails: replace it after one missed poll, start no quorum reads meanwhile, and have the next repeat 4 testimony intervals instead of 18 | With the source and one more of 7 stations off for 25 s at 256 kbit/s: 250 and 488 bytes a reading, point queries of up to 88 s | 131 to 142 bytes, at most 5.5 s (three runs) |

## Mistakes

- Loopback and cellular runs hid the skew between a slot's listing and the source's testimony. With a 1.2 s round trip, spans missed their
  quorum for three polls and fell back to ordinary reads.
- The collapse after a failure of the source was first blamed on the next source's backlog. Shortening that alone changed nothing (543 and
  628 bytes a reading). The cause was the fallback: every span looked troubled, and reads of the whole cell queued ahead of the polls.
- The change feed stated the cell's as-of time, although a declared sensor's rows awaited a quorum read and were not in its log. The
  comparison with `query` retried until both agreed, which hid that. The promise check found it.
- The slow summaries were first blamed on formatting rows. The profile was flat: 7.4 million hourly rollups were authenticated, decoded
  and appended, and BLAKE3 was the largest part at 14%.

## Still open

- Summaries in a time zone other than UTC use the hourly rollups, and one cell's rollups are read by one thread.
- With exactly `q` stations at 256 kbit/s, one of three runs had 8 s without a proof while the source changed. Nothing limits the quorum
  reads that concurrent requests start for spans which the polls cannot prove.
- The follower runs in no simulation. Its tests are a property test of the spans and a comparison with `query` on real processes.
