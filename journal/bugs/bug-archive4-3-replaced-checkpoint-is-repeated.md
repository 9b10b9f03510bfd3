# After a recovery, the gateway repeated a checkpoint that it had already replaced

- **Found by** an independent tester (a model instance).
- **Symptom.** The audit repaired damaged checkpoints, and a recovery followed within the hour. The archive's exhibit then exited with 3.
- **Cause.** The recovery does not list a damaged summary, so the gateway took it for void and read its range from the recovered cell. That read
  was newer than the valid replacement.
- **Fix.** A replaced checkpoint is not repeated, nor are its own earlier versions.
- **Test.** `repaired_archive_proves_its_whole_range_after_a_recovery` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** None.
