# Exhibits and the verdict function

## One sensor's part of a summary

A summary covers up to 1,024 sensors. Signed as one blob, it would put other sensors' values into an exhibit made
from the archive, and five hourly copies would take about 1.4 GB for each year. The signature therefore covers a
Merkle root over the sensors, and an exhibit carries one entry with its audit path.

## Writing in two passes

The obvious writer streams the query's rows to the CSV. A declaration that arrives between two pages then leaves
the earlier rows inconsistent with the exhibit's registry. The writer instead stores the evidence, fixes the
registry, and derives the rows with the verifier's code. Checking every signature twice costs about 4 CPU-seconds
for a sensor-year, about half of the total. In return the live and archive sources share one path, and
an exhibit that was written verifies.

## Comparing bytes

The verifier does not parse `readings.csv`. It produces the rows and compares bytes, so no difference between CSV
parsers can show the expert something other than what was checked. The cost is that the row format is frozen for
version 1, which a golden exhibit enforces. The report was at first not compared, to keep its wording free;
it now is ([security-review.md](security-review.md)).

## Cases that the plain rules get wrong

| Plain rule | Counterexample | Rule now |
|---|---|---|
| `received_at` is the minimum over all seals and certificates | Declared stations sign a seal with an early time and turn a tainted reading into a verified one | The minimum is over proofs with `k + 1` undeclared signers, if there is one |
| A certificate counts once `q` slots list it | They may list it with a time after T, and only one reader has seen the earlier testimony | The `q`-th smallest listed time must be before T too; otherwise the reader writes back |
| The first match is `verified` | A dishonest cell certifies both branches of a fork | Both become `conflict` |
| An exhibit's as-of time is the `(k + 1)`-th latest summary time | `k` fresh captured summaries and one fresh honest one hide a declaration | The `q`-th latest |
| Summaries of declared stations do not count | After `k + 1` declarations no quorum is left, and every old reading is pending | They count, and `verify` exits with 3 if at most `k` are undeclared |

A listed seal could count as delivered even after a replacement has invalidated its signatures. That would keep a
range readable, but a captured station could then deliver only the invalid signatures of a valid seal and downgrade
its readings. The strict rule was kept, and stations sign such seals again.

Ten one-line mutations of these rules (smaller quorums, off-by-one periods, dropped floors) were each caught by
`crates/evidence/tests/verdicts.rs`. The evaluation handles 15 to 19 million sealed readings a second on one thread,
so signatures dominate: they are more than half of `verify`'s CPU time.

## A report whose wording can change

Version 1 rendered the report again and compared bytes, so one changed word rejected every earlier exhibit.

| Option | Why not |
|---|---|
| Do not check the report, and say so | A doctored report then gets the same output as a genuine one |
| The maker signs the report | The maker is a party, and an export from an archive has no key |
| Keep every released renderer in the verifier | Each change of wording adds a copy of about 500 lines |
| Enclose the template, and keep the hashes of the released ones | Chosen: a release costs one line |

The template engine, MiniJinja, adds one package. A template is executed only if its hash is known. One from a later release gives exit
code 3, not 0, because a forger could claim the same. What stays frozen is the data that templates use, so even a cell declaration's reason
is worded in the template. `golden/v2.zip` has an earlier wording than the present one. Version 1 has no template, so its renderer stays.

## Totals

- **Which reading ends a hold.** Only a verified one. If any reading did, a thief's backdated, tainted readings would shorten the holds of
  verified ones and change a total after the fact. The cost is up to half a sample period at the start of a taint.
- **The value before the range.** It holds into the range, so that adjacent ranges add up. An exhibit's rows therefore start 1.5 periods early.
- **Overlaps in bounded memory.** An older device's value counts only where no newer one has any. In order of sensor id, the verifier would
  have to keep the older device's readings, 25 MB for a season. With the newest device first it keeps only that one's covered intervals.
- **Exactness.** Products of mantissa and milliseconds are summed in 128 bits for each unit and scale. Big integers are used once, for the rounding.
- **Time zones.** An exhibit lists its boundaries and offsets. With a zone's name alone, a later time zone database could reject an old exhibit.

## A season of 20 sites

31 million readings in one cell, on a 32-core machine that other work kept at a load of 70 to 175, so only the CPU times compare.

| Change | `verify`, exhibit from the stations | `verify`, exhibit from the archive |
|---|---|---|
| Rows encoded by the thread that compares them | 55 CPU-s | |
| Rows encoded in parallel, batches of 8 MiB | 52 CPU-s | 114 CPU-s |
| One signature cache for all threads and sensors | | 34 CPU-s |

The first guess was that 3.3 GB of rows would dominate. They are about 15%; Ed25519 was over half. An exhibit from the archive has a page with
five summaries and a seal for every sensor and hour, and all sensors of a cell share those signatures. Sites in different cells share nothing, and get no gain from
the cache. Batch verification would halve that cost, but it accepts signatures that the second verifier rejects.

The archive reader decoded every checkpoint once for each sensor. It now reads up to 32 sensors of a cell in one pass, and the writer sorts their pages
through one temporary file each. The per-sensor reader was not measured on this data. `total` from the archive takes 53 CPU-seconds, 40% of it in hashing
the checkpoints' 1,000 listings.

## Where the verifiers disagreed

A signature whose `R` is the identity passes OpenSSL and fails `verify_strict`; Rust's `lines()` accepted a manifest with CRLF. Looking for the same kind
found repeated JSON keys and non-canonical base64, which only Python accepted. Listed cases cannot cover the verdict function's combinations, so 24 exhibits
of random evidence are now compared too. On their first run, 6 of them failed on a rule that had changed in Rust only.

## A season in release 0.2

The data of `benchmarks/season.sh 183`: 20 sites of one cell of 1,010 sensors over six months at 10 s, with gaps, a replacement and a declaration.
That is 31 million rows in 3.3 GB, with 0.9 GB of evidence from the stations or 2.2 GB from the archive. All 140 monthly totals equal those of
`benchmarks/check_totals.py`. One run each, on a shared 32-core virtual machine, and on an idle one with 8 cores.

| Command | From local stations | From a local archive | The same two on 8 cores |
|---|---|---|---|
| `total` | 8.3 s, 34 CPU-s, 207 MB | 8.2 s, 61 CPU-s, 448 MB | 13.7 s; 12.8 s |
| `exhibit` | 31 s, 47 CPU-s, 394 MB | 26 s, 85 CPU-s, 368 MB | 47 s; 44 s |
| `verify` | 7.1 s, 26 CPU-s, 372 MB | 7.9 s, 40 CPU-s, 132 MB | 8.1 s; 11.0 s |

Memory grows with the number of gaps, not of readings. Sites in different cells share
no signatures, and cost more.

## A rated gauge, read by the other side

A model instance that wrote none of the code made two exhibits on seven real stations, and read their reports as an opposing expert. No person took part.
One had 14 stages with a USGS rating, a change of rating, a shift, an offset, an exclusion and a stage below the rating. The other had a counter with a
rollover, a meter change, missing values and a dropout. The rules in the reports, applied to the raw values, gave the printed totals: 27,549.5493 ft3,
33,682.9564 ft3 without annotations, and 1,350 gal. The exhibits were made again after the fixes.

| Finding | State |
|---|---|
| A withdrawal that a revocation had voided was not printed, so the observatory could revive a rating or a shift unseen | Fixed. Each void record is printed with its stored time and the revocation's date |
| A rating that was stored at the time of the first reading was called "made after readings" | Reworded to "the time that it concerns". It is still counted, because that time starts 1.5 sample periods before the period |
| A row without annotations differed from its total without annotations, with no explanation | Fixed |
| The first page counted an "unexplained decrease" that the table called a dropout | Fixed |
| A counter's total cannot be recomputed without `readings.csv`: the report has no last register value | Open |
| For a counter, the example command's `--to` and the table of gaps extend beyond the period | Open |
