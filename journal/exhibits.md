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
