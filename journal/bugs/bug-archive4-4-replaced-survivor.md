# archive4-4: replacing a survivor of a recovery made an archived period unprovable

- **Found by** an independent tester (a model instance).
- **Symptom.** After `recover-cell`, a survivor was replaced in the key period of some checkpoints. The archive's exhibit of their time then exited with 3.
- **Cause.** Only the lost stations' archived summaries were listed, so the replacement voided the survivor's. The recovered cell cannot prove that time again.
- **Fix.** The recovery also signs a `root_list` of each survivor's archived summaries, and the change that later retires the survivor names it.
- **Rejected.** Reading the archive in `replace-station`. A machine without the archive would void the summaries unnoticed.
- **Test.** `archive_proves_its_range_after_the_replacement_of_a_survivor` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** One more record for each survivor, with 67 bytes for each summary of the last two hours. A recovery of an earlier release has no such list until it is
  [amended](bug-recovery-2-outdated-archive.md).
