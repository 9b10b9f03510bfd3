# An overruled rating was copied to a joining device

**Found by** an independent tester (a model instance), by reading.

**How it showed.** In a unit test, a replacement got the operator's rating that the cell had refused to attest, instead of the root key's.

**Cause.** Every record that awaits its attestation counted as in force, also one that will get none. A correction of the site's name selected records in the same way, and signs them with the root key.

**Fix.** An overruled rating is no entry of its site, and neither is an operator's record of it in another cell. A correction withdraws such records.

**Test.** `overruled_rating_is_not_copied_and_a_copy_ends_no_protection` in `crates/deployment/tests/series.rs`.

**Cost.** Each check of a site reads its devices' records once more.
