# Three late replacements left the archive's earlier exhibits unaccepted

- **Found by** an independent tester (a model instance).
- **Symptom.** Six hours after a period, three of its five signers were declared or replaced. The stations' exhibit was accepted, and the archive's
  was not.
- **Cause.** Checkpoints were repeated only near the time of a replacement, but a dead or declared station's keys are exposed from an earlier time.
- **Fix.** The audit replaces a checkpoint with at most `k` summaries under unexposed keys, if every present quorum gives more. A changed declaration
  or membership audits the exposed time first. A checkpoint from before a recovery is kept, since the cell may lack its readings.
- **Test.** `checkpoint_needs_trusted_summaries_only_if_a_quorum_can_give_them` in `crates/gateway/src/archiver/audit.rs`.
- **Cost.** Each such checkpoint is stored a second time.
