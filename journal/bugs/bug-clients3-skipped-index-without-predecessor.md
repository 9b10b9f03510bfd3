# The archive could not prove a skipped index before a delayed reading, or after a restart

- **Found by** an independent tester (a model instance).
- **Symptom.** `verify` exited with 3 for an archive's exhibit if a delayed reading followed a lost one, or if the gateway had restarted while the
  sensor was silent.
- **Cause.** The archiver knew only each sensor's highest index, from the last 48 seals.
- **Fix.** If that is not the reading's predecessor, it finds the predecessor in the replica.
- **Test.** `predecessor_of_a_first_or_delayed_reading_is_looked_up` in `crates/gateway/src/archiver/skipped_indices.rs`.
- **Cost.** One short read of the replica for each sensor at start, and for each delayed run of readings.
