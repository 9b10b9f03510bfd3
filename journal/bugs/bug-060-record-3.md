# The history table lacked late readings after stations had wrong clocks

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** Two members had clocks an hour ahead while a backlog was archived. In my rerun on 0.6.0 the table lacked 383 of 1,030 verified readings for good, with no gap, and the audit passed.
- **Cause.** The late checkpoint had a lower as-of time than an earlier one. Readers prefer the higher, and the table dropped the seals that it does not list. The audit used the same code.
- **Fix.** The table has every archived seal, and the audit looks up each sealed reading by itself. A checkpoint of kept certificates or uncertified readings is stored only with the latest as-of time of its range. [The options](../history-table-follows-evidence.md) include a wrong turn. An archive in which 0.6.0 already stored such a checkpoint of unsealed readings with the lower time is not repaired; nobody has seen one.
- **Test.** `a_late_seal_is_in_the_table_although_its_checkpoint_has_the_earlier_as_of_time` and `the_audit_finds_sealed_readings_that_the_writer_has_not_selected` in `crates/history/tests/table/completeness.rs`; `upgrade.rs` beside it, on the archive of that rerun; `a_kept_certificate_is_archived_although_an_earlier_checkpoint_has_a_later_as_of_time` in `crates/pastnet/tests/gateway/archive.rs`.
- **Cost.** The audit reads each seal and the facts once more. A late seal makes the writer evaluate the whole days of its sensors. The upgrade builds the table again. None was measured.
