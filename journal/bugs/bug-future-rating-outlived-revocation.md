# The copy of a rating with a future date outlived its revocation

- **Found by** reading, during the fix of records6-4.
- **Symptom.** In a unit test, a thief dated a rating in the future, and `replace-sensor` copied it. After `key revoke` it was in force on both devices.
- **Cause.** The first record in stored order counted as the original. A stored time is never before the issue time, so that was the honest copy.
- **Fix.** `list_void_copies` orders equal records by their first attestation.
- **Test.** `revocation_withdraws_the_copy_of_a_rating_that_is_dated_in_the_future` in `crates/deployment/tests/series.rs` failed without the fix.
- **Cost.** None. If one attestation names both records, or the copy's cell attests first, the copy still counts as the original.
