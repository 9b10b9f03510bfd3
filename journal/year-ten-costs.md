# What still grew with age

A gateway's restart took 9 s at 7 days and 84 s at 30, and a new gateway completed one sensor every 10 s. All figures are single runs of `benchmarks/year_ten` with one cell of 24 sites,
at a load of five to seven times the cores.

## The generator was not faithful

It wrote seals, but no ledger. A station skips the seals before a sensor's first closed index and after its last, so the generated stations opened every seal for each replaced sensor. Each
station's node now applies its seals, which takes 22 s for a decade. With that and the next change, a restart took 10, 15 and 21 s at 7, 365 and 3,650 days.

It also had an empty change log, which flattered the product. A real slot lowers a receive time now and then, and old entries merged into one revision of each sensor's whole history. A new gateway
would have read all of that from the stations, and served none of it from the table meanwhile. This was found by reading the code. The generator now logs such entries.

| Option | Result |
|---|---|
| Read those revisions at the rate for optional changes | Rejected: it never ends, and `received_at` can differ from `query` meanwhile |
| A time in each batch, so that a new gateway skips those before its table's | Rejected: the manifest does not say up to when the archive had every late seal, and a merged batch spans four times its age |
| Keep lowered times of unsealed readings apart from revisions, and log a revision when a certificate outlives its seal | Chosen. A copy of the seal then needs no lowered time. True revisions are rare, but would still merge if a batch had over about four for each sensor |

## A declared sensor

A new gateway still took 107 s and 14 MB at 365 days, and a restart 2 MB. The wrong guess was unfinished month checkpoints. One sensor was incomplete: the import left a declared sensor's time to the
stations, because seals lack the readings that lost a fork. That margin is older than the change log, which names those readings. Without it, and with the series stored as soon as they are complete,
a new gateway took 10 s and 0.5 MB at 120 days.

## A third declared member

It reopens the readings that a captured key period can have sealed. The bound on a reading's delay was one number for each sensor, so after one outage of three days every such declaration would have
read three days again. Delays are now kept by range. The benchmark has no outage, so only a unit test shows the gain. What remains is three hours of seals and the unsealed testimony, whose verdicts can change.

Right after such a declaration, a total of ten years once got status 504, and took under 4 s a little later. That run had no trace, so the cause is inferred: a request that meets an unacknowledged record or a
lagging range asked the stations for its whole range. It now asks for two days, and then twice as much each time, and returns to the replica in between.

That did not end it. In the next run the same total got 504 after a restart, and the stored series had two calendar months of one sensor open, which the follower was reading from the stations. The range
ends exactly at the table's partitions. A new replica served it from the same table, so the table was intact. Pruning also works by partition, and [raced with reads](bugs/bug-old-months-read-again.md).

## The archiver

- **"It lists all history" was an error of the counter**: 4.5 million names at 3,650 days. `object_store` opens each subdirectory of a listed directory without reading it, and the counter took each open for a listing.
  Each listing does read the names of all partitions, about 60 for each year.
- The audit listed the seals twice for each checkpoint. Once for each window cut 50,581 names to 13,723, by the old counter.
- Each pass and each new record listed the whole archived registry. The archive now remembers the names.
- **A new archive** cost 3.6 times the seals' bytes. An ordinary summary has 32 bytes for each leaf from each of seven members, which exceeds the leaf, so no batching of hourly checkpoints could meet 1.5.
  The time after the closed months now gets month checkpoints too, which have one hash for each sensor.
- The audit hashed a summary's record ids for each sensor. In a full cell with 15,000 records, the first pass had not ended after 3.5 minutes. It now checks each summary once,
  and the first gateway was settled after 124 s, month checkpoints included.
- Each start took a checkpoint of the present records, 3.1 MB in that cell. It now uses the last archived one if that is recent. The gain is not measured.

## A station's memory

A scan for a dead sensor kept the names of all seals. Keeping only the uncertified ones of skipped directories cut the peak at 3,650 days from 35 MB to 20 MB.

## Not built

- **Record ids in hourly checkpoints.** A summary signs the flat list, so each checkpoint stores it once. Storing a difference from a shared list would save nearly all of that, but one damaged
  object would then destroy many checkpoints, whose early keys cannot sign again. The remedy is a summary that signs a root of the ids, which changes the exhibit format.
- **A poll that touches only changed ranges.** Its bytes already follow the changes. Both sides copy and hash about 60 bytes of memory for each active sensor.

## The receive time after pruning

Pruning accepted a time up to 2 s later in the table, on the belief that a seal can replace a certificate with a later time. A slot keeps such a certificate, so `query` shows the earlier one. An hour
now stays in the database unless its times are equal.
