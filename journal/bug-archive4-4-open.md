# Open: replacing a survivor of a recovery makes an archived period unprovable

- **Found by** an independent tester (a model instance).
- **Symptom.** After `recover-cell`, a survivor is replaced in the key period of some checkpoints. The archive's exhibit of their time then exits with 3.
  No reading is lost.
- **Cause.** Only a recovery lists archived summaries, so the replacement voids the survivor's. The gateway repeats those checkpoints from the recovered
  cell, which cannot prove completeness before its recovery.
- **Fix.** None was tried. `replace-station` would have to list the archived summaries too.
- **Test.** The expected failure archive4-4.
