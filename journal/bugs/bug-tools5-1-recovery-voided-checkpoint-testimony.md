# tools5-1: a recovery voided the testimony in the archive's last checkpoints

- **Found by** an independent tester (a model instance).
- **Symptom.** A checkpoint held certified readings that no archived seal had. After `recover-cell` and `restore`, `query` lacked them, and the archive gave no exhibit of that time.
- **Cause.** Both commands read testimony only from the checkpoints of kept certificates.
- **Fix.** The recovery lists the testimony of every checkpoint whose summaries it lists. `restore` writes back that of the checkpoints from an hour and two seal intervals
  before the last one that precedes a recovery.
- **Test.** `certificate_that_only_a_checkpoint_has_is_verified_after_the_recovery` in `crates/pastnet/tests/gateway/recovery.rs`.
- **Cost.** `restore` reads those checkpoints, and fails if one is damaged and has no replacement. Not measured.

**Second part.** With that fix alone, the reproduction's exhibit exited with 3. The new cell sealed the restored readings, and that seal's checkpoint took the place of the one
that proved completeness. An exhibit now prefers a valid checkpoint from before the recovery for any earlier time, as it did only for the
[last millisecond](bug-archive4-2-recovered-cell-shadows-last-millisecond.md). The test is `newer_checkpoint_of_a_recovered_cell_does_not_unprove_an_archived_range`.
Such an exhibit is as of the older checkpoint.
