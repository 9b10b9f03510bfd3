# The history as an open table

**Problem.** Old time was readable only through the gateway's SQLite replica: 2.17 bytes a reading, 2.7 TB for a decade of the basin, four days to rebuild, and no way for an analyst to
query it in place. DuckDB on sorted Parquet took 0.39 bytes and was 10 to 100 times faster.

**Decision.** The archiver writes closed time as Parquet in Delta tables, and the gateway serves old time from them. `docs/history-table.md` has the layout.

## The format

| Option | Result |
|---|---|
| The crates `iceberg` or `deltalake` | Not built. They need other versions of `parquet`, and bring Arrow or DataFusion into every build |
| Iceberg with a writer of our own | Rejected on paper: Avro manifests, absolute paths that break when an archive is copied, and a commit that needs a catalog |
| One Delta table with a union schema | Rejected on paper: atomic, but every query must filter on a kind, and has 60 mostly null columns |
| **Eleven Delta tables with equal versions, derived from one file list** | Built, in 200 lines. Creating the list is the commit. DuckDB and Spark, which need a download for Delta, read the list. ClickHouse has one version setting for all tables of a query, so equal versions are also necessary |

polars, ClickHouse, `deltalake`, DuckDB and Spark all read timestamps in milliseconds and the hand-written checkpoints. Parquet's page checksums are optional for readers, so each page is
a zstd frame with its own checksum, and all five then refuse a flipped bit.

A rating cannot be computed exactly in SQL. Storing derived rows would double the large table of a basin of gauges and rewrite it for each shift, so `conversions` maps each distinct raw value instead.

## Trust

| Option | Result |
|---|---|
| Writers extend the latest snapshot | Rejected: the archive is not trusted, so a gateway would have to check a month again after each change by another gateway |
| **Each key has its own manifest, and commits only if the latest snapshot has other inputs** | Built. Gateways repeat each other's work, and share the equal files |
| The replica trusts a range because a manifest once covered it | Rejected: whoever deletes a late checkpoint and damages a file gets a rebuilt partition without that reading |
| **The replica serves only chains of consecutive final readings, and checks them at each read** | Built. The manifest's age then does not matter |

## What failed

- **Digests of the inputs depended on the files.** Two gateways that had split their untrusted ranges differently each committed the other's snapshot again. The digest now has only checkpoints, records and expiries.
- **One late reading made every later record outdate its month.** The records' reach was extended to the last receipt for all kinds. Only deadlines concern a receipt.
- **A day's row changed with an annotation of another year,** because its state said whether the site had any.
- **Every pass evaluated all untrusted readings again,** to find added signatures. They can span years, so one day has its turn in each pass.
- **Seven days of a full cell took over 680 CPU-seconds and 34 GB,** and were stopped. A summary of an old cell names thousands of records. The archive's reader copied that list for each sensor and hour, and each copy
  was hashed and looked up. The sensors of a page now share it, and a signed summary is checked once.
- **The audit rebuilt a right table from an archive that had lost a record,** and so showed tainted readings as verified. It now rebuilds nothing without a record or checkpoint that the snapshot has.
- **A counter's last closed day counted as complete,** although its last step ends in the next day.

## Measurements

These are single runs on a machine with about ten runnable threads for each core, so only bytes and CPU time mean anything. `benchmarks/history_table.py`  has the comparison with DuckDB; see [rollups](rollups.md).

| `build_history --shape` | Result |
|---|---|
| `long`, 16.25 million readings | 0.404 bytes a reading in `facts`, and 0.09 more in the two daily tables. The sorted Parquet above was of other readings |
| `long`, 365 days, before summaries were checked once | An audit that evaluates all evidence twice and builds the table: 294 CPU-seconds, 1.2 GB |
| `wide`, 7 days, afterwards | The same audit was stopped after 316 CPU-seconds, with 1.4 GB resident and no file written |

The build is far from its roofline, which is about 17 CPU-seconds of signatures for a cell's decade and some tens of nanoseconds a reading. The likely causes: each batch of 128 sensors decodes
every checkpoint and seal again, each day lists the seals again, and a new month checkpoint makes the writer evaluate its whole month again.
