# tools5-1: a recovery voided the testimony in the archive's last checkpoints

- **Found by** an independent tester (a model instance).
- **Symptom.** A checkpoint held certified readings that no archived seal had. After `recover-cell` and `restore`, `query` lacked them, and the archive gave no exhibit of that time.
- **Cause.** Both commands read testimony only from the checkpoints of kept certificates.
- **Fix.** The recovery lists the testimony of every checkpoint whose summaries it lists. `restore` writes back that of the checkpoints from an hour and two seal intervals
  before the last one that precedes a recovery.
- **Test.** `certificate_that_only_a_checkpoint_has_is_verified_after_the_recovery` in `crates/pastnet/tests/gateway/recovery.rs`.
- **Cost.** `restore` reads those checkpoints, and fails if one is damaged and has no replacement. Not measured.
