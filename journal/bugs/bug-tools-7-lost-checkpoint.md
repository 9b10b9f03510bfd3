# A checkpoint that replaced a lost one left a gap

- **Found by** an independent tester (a model instance).
- **Symptom.** After a checkpoint in the middle of the archive was lost, exhibits across its time failed.
- **Cause.** Its seal was taken for one of late readings, which is read only between each sensor's first and last timestamp.
- **Fix.** The audit computes each sensor's coverage from the checkpoints' pages, and reads what is missing. A gap between the names is audited in the
  same pass.
- **Test.** `time_of_a_lost_checkpoint_is_covered_again` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** That of the audit.
