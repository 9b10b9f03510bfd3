# The notary as components

**Problem.** Save, testimony, seal, catch-up and reads were methods of one `Notary`, spread over many files. Each could change every field,
send through the station's `&mut Shared`, and be tested only in a whole cell.

| Option | Outcome |
|---|---|
| Components that exchange only messages | Rejected: all of them work on the same rows, and a copy or a queue per reading would sit on the hottest path |
| Each function returns a list of actions | Rejected: it allocates per frame, and nested calls must merge lists |
| Own state, a read-only `Context`, the shared `Store`, and an `Actions` buffer | Built |

`Notary` routes inputs. The rule that shares, testimony and heartbeats leave only from a committed log stands in one function, `finish_input`.
Each handler once confirmed the clock, built its context and performed its actions itself. `Node::run_notary` now does that for all, so a notary
changes nothing outside its slot. The histories of 58 of 60 seeds stayed identical; in the others a notary learns of a new record one input later.

The ledger's fields and rows are private. Code outside it reads rows through a `SeriesView`, which has unpacked the requested range, so no caller
can overlook a packed row. Quota counters panic on underflow instead of saturating, and each pruning recounts the ledger's totals.

The components did not shrink the crate: explicit inputs cost lines, and it grew from 13,207 to 18,444 while it gained broadcast reception,
differential catch-up and replica streams. `Shared` has become `Station`, which only `Node` changes.

## Making it smaller

Counts are lines outside tests. One reconciler and the removal of the vetoes brought the crate to 17,098. Each step below left the simulator's
histories of seeds 0 to 299 identical, byte for byte.

| Step | Lines |
|---|---|
| `SlotIo` in place of `Holdings`, `FrameInput` and separate arguments; one generational map, time file and leaf encoder | 16,672 |
| The store opens its own files; no `Proposer`; one `SlotStatus` for the counters; lookups by `SensorRange` | 16,516 |
| One encoder of short testimony; derived defaults; longer type names | 16,461 |
| `SlotId` in place of `u8` | 16,513 |
| The sender of a message is in the `Context`, and the relay in `OriginIo` | 16,393 |

Later fixes added lines again. One decoder of key files and the removal of four wrappers with one use brought the crate to 16,444, exactly 2,000 below 0.2.0.

Most of the gain is fewer parameters and layers, and named intermediate values where an expression had spanned several lines. About 25 lines moved
to `evidence::encoding`, which three crates now share.

Alternating runs before and after, with 7 stations and 4,000 sensors on one 8-core virtual machine. Figures are medians, with the range.

| Run | Before | After |
|---|---|---|
| `bench` at 4,000 readings/s, readings per CPU second, 3 runs | 12,781 (10,417 to 14,774) | 14,249 (13,764 to 14,564) |
| The same, backhaul bytes per reading | 296.4 | 296.0 |
| `bench --saturate`, readings per CPU second, 6 runs | 73,724 (72,189 to 78,702) | 74,983 (63,725 to 81,841) |
| The same, backhaul bytes per reading | 112.3 | 112.8 |
| `catch-up.toml` in the simulator, bytes received with seeds 0 to 2 | 145,120, 282,736, 146,105 | The same |

The saturated runs vary more after the change, and two of six were over 5% slower than any before. The cause was not found.

| Option | Outcome |
|---|---|
| The seal fetches certificates through `sync`'s `CertificateSet` | Rejected on paper. Both already call `collect_certificates` and `store_certificate_page`. The rest is policy: the seal sends a bundle, limits the rate and checks its proposal again on the answer. It would save under 30 lines and change the wire format |
| Deferred testimony as a postponed fetch | Rejected on paper: 120 lines less, but each testimony that overtakes its blocks would cross the link twice |
| A trait object for the seven reconcilers | Rejected on paper: the trait is as long as the three lists that it replaces |
| A type for a reading's index | Not built. `ReadingRef` carries it from the firmware to the exports, and the ledger computes with it throughout |

**Wrong guess.** That the crate still held large copies. A search for repeated runs of six lines found none in its code outside tests.
`SlotId` was expected to shorten the code, and added 52 lines, mostly signatures that no longer fit a line.
