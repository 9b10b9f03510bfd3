# An exhibit from the archive was refused after a new record

- **Found by** an independent tester (a model instance).
- **Symptom.** While the archive held a declaration that was newer than its last checkpoint, `exhibit --archive` failed until the cell's next seal,
  and advised a new exhibit, which failed too.
- **Cause.** Only summaries prove that a record was published, and only a seal caused a checkpoint.
- **Fix.** After a new record the gateway reads the last covered millisecond of all sensors again. That page also confirms a later device of a site.
  The error says when the archive will change.
- **Test.** `new_records_get_a_checkpoint_without_a_new_seal` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** One small checkpoint for each pass with new records, and a further page for each sensor of an exhibit that includes that millisecond. The
  refusal remains until the next pass, at most 5 minutes.
