# A conflict on S3 left a Delta entry unwritten

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** After status 409 to an entry and its retries, it was never written.
- **Cause.** The store took 409 for an existing object.
- **Fix.** It is an error unless the object exists, so the next update writes the entry.
- **Test.** `a_conflict_that_stores_nothing_is_no_existing_object` in `crates/archive/src/store.rs`.
- **Cost.** One HEAD request for each lost race.
