# clients-13: a feed client kept a selection's only declaration after it was voided

**Found by** an independent tester (a model instance).

**How it showed.** The rows were right, but the client's list of declarations was not.

**Cause.** `declarations: []` meant both "unchanged" and "none".

**Fix.** The response has `has_new_declarations`. Using `null` for "unchanged" would have broken clients that iterate over the list.

**Test.** `a_revocation_removes_the_rows_and_declarations_that_it_voids` in `crates/pastnet/tests/gateway/feed.rs`.

**Cost.** A client must read the new member to benefit.
