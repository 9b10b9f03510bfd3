# The loss of `voided` or `refilled-S` went unnoticed

**Found by** an independent tester (a model instance), as a lead, and reproduced in the in-memory cell.

| Deleted file | Result |
|---|---|
| `cell-N/voided` | The member served after `q - 1` peers without the voided proofs, so a quorum could show a verified reading as `pending` |
| `cell-N/refilled-S` | The member did not check its disk against the replacement, and counted as intact for a second refill. Either can lose a verdict |

**Cause.** The marks in `keys/` covered only the logs. These two files record a duty, so their absence looked like a disk without one. `retired-S` needs no mark:
without it the check is repeated.

**Fix.** `keys/voided-N` holds the numbers of seals and leaves in `voided`, and their hash. A file that does not start with those makes the disk stale, like a corrupt one. The mark is written
after the file and removed before it, so a crash leaves at most a file that is ahead of its mark, and the next start raises the mark. `refilled-S` has a twin in `keys/`, and either one counts.

**Tests.** The three `*_that_lost_*` tests in `crates/notary/tests/sealing/refill.rs` failed without the fix. Those in `replacement/voided_proofs.rs` cover a rollback, and a power loss at each call.

**Cost.** One more file replacement when proofs are voided, and at a start that finds them or refills beside a revoked member. A rollback of `data/` to just before the voiding
now needs `q` intact peers.
