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

**What it did not achieve.** The crate did not shrink: explicit inputs cost lines, and it grew from 13,207 to about 19,000 lines while it gained
broadcast reception, differential catch-up and replica streams. `Shared` has become `Station`, which only `Node` changes. Sets of slots have a type,
`SlotSet` in `evidence`, but single slots and indices are plain integers.
