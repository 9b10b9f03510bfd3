# A gateway's clock dated the history table in the future

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** After 8 s with a clock a year ahead, every later snapshot had an `as_of` a year ahead, and showed pending readings as expired.
- **Cause.** The archiver passed its own wall clock, and the writer and the audit's rebuild only raised the time.
- **Fix.** The time is the earliest of the served cells' proofs, taken before the registry is refreshed. It replaces the stored one, so it can fall. The audit's rebuild takes it from the checkpoints alone.
- **Test.** `an_as_of_time_in_the_future_does_not_outlast_its_cause` in `crates/history/tests/table/completeness.rs`, and the case `archive/table_as_of_after_clock_error.py` for the archiver's part.
- **Cost.** One extra poll of each cell for each update of the table.
