# A second reading of the admission of runs and of `unstable`

## Runs

An unchecked run whose readings are all certified used to be dropped. It now becomes `Detached`, and waits for its check without a row, so no quota counts it.
With its budget of hashes spent, one origin left 1,103 runs of one sensor in a ledger, against a quota of 1,024 rows. `known-issues/unchecked-runs-without-quota.toml` has the test.
Dropping a run without an open reading would fix that test. A run with an open forged reading would still detach, so a fix must count detached runs against their origin.

A detached run is in no row, so a checkpoint should omit it. That was not tested.

The check of a stretch reading by reading keeps the order: `Run::parse` refuses decreasing timestamps, and each reading is still compared with the binding rows on both sides.

## Counters

`unstable` only lowers a step's least volume to 0, and keeps its greatest. The thresholds of the two verifiers and of the specification agree, also in their rounding.
The frozen cases take their expected exit code from the Rust verifier. Only the second verifier checks that code, and the pinned hash checks the totals.

## The gateway's crash in the test of outputs

The test now waits until the killed gateway has released its lock. No assertion, limit or seed changed.

## Seed 708 of the long outages

The pending reading was acked in one frame with both of its neighbors, which verify. The failure remains without any one of the crash, the capture, the readers' partition, the first lossy link and the last pause.
Each other removal hides it, but also changes the random schedule, and so proves no cause.

**The detached runs are now bounded,** at 64 for each sensor and slot, and later ones are dropped. Keeping one only while it has an open reading would not bound
them, because a captured origin can put the same open reading into every run. A second reader found that the count merges a slot's runs as an origin with those that it repairs, so forgeries that an honest peer
passes on can displace its genuine runs. The two should be counted apart. That is the known issue `detached-runs-dropped`, found by reading.
