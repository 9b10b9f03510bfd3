# `restore` failed on a damaged checkpoint that the gateway had replaced

- **Found by** an independent tester (a model instance), from reading the code.
- **Symptom.** `restore` reported a checkpoint of kept certificates as not restored, also after its repair.
- **Cause.** It counted every unreadable checkpoint as a failure.
- **Fix.** That is no failure if the checkpoint has a replacement and the cell was not recovered between the two. A recovered cell can lack the
  certificates. `restore` still writes back every readable checkpoint, replaced or not.
- **Test.** `restore_fails_on_a_damaged_certificate_checkpoint_only_until_its_replacement` in `crates/pastnet/tests/gateway/archive_repair.rs`. It does not
  cover a recovery between the two.
- **Cost.** None.
