# One lost reading made archive exhibits of that time unacceptable

- **Found by** an independent tester (a model instance).
- **Symptom.** `exhibit --archive` failed, and both verifiers exited with 3.
- **Cause.** A skipped index between pages needs summaries from 60 s after the next reading's receipt, and the gateway never repeated the checkpoint.
- **Fix.** The gateway follows the indices in its last 48 seals, and reads the time around a skipped one again when that is due. Relaxing the verifiers
  was rejected: an early checkpoint equals the early summaries with which a maker removes a reading.
- **Test.** `only_a_skipped_index_is_read_again` in `crates/gateway/src/archiver/skipped_indices.rs`.
- **Cost.** Each seal is read from the archive once more, and one with a skipped index gets a further checkpoint. Older history is not repaired, and
  needs an exhibit from the stations.
