# A copy of a live archive lacked a Delta entry for good

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** Delta readers could not open `facts`, and the gateway reported nothing.
- **Cause.** Only the latest version of the log of `snapshot` was checked.
- **Fix.** At its start a writer completes every log from its last checkpoint on, or commits a checkpoint if a snapshot is lost.
- **Test.** `a_writer_completes_the_logs_of_an_archive_that_was_copied_live` in `crates/history/tests/table/faults.rs`.
- **Cost.** One more listing of each log at the start.
