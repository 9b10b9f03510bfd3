# keys4-4: a repeated revocation signed a void rating again

**Found by** an independent tester (a model instance).

**How it showed.** `key revoke --void-from` ran while the cell with a copy of a thief's rating was off, and was repeated. Both devices then had 100 times the discharge.

**Cause.** Copies were withdrawn only in the run that voided the original. The first run did not know the copy, and the second spread it.

**Fix.** Each revocation of a key examines all of that key's void originals. It keeps an entry whose earliest record in force is for the original's device, because that entry was added again.

**Test.** `repeated_revocation_withdraws_a_copy_that_the_first_did_not_know` and its counterpart `repeated_revocation_keeps_a_void_entry_that_was_added_again` in `crates/deployment/tests/series.rs`.

**Cost.** The repetition also withdrew [some entries that were added again](bug-last4-1-repeated-revocation-withdrew-added-rating.md), and until then
[`publish` could spread a missed copy](bug-void-rating-spread-after-partial-revocation.md). Both are fixed.
