# tools5-2: a copy of `registry` revived a discarded addition

- **Found by** an independent tester (a model instance).
- **Symptom.** `registry` was backed up while a cell was queued, which `publish` then discarded. On a machine with that copy, `restore` published the cell and displaced a working one.
- **Cause.** The file held queued additions, and only `outbox/` marked them. `restore` checked the archive's records for collisions, but not the local ones.
- **Fix.** An addition enters the file when it leaves the outbox. `restore` and the gateway also send no definition or replacement that collides with what the members hold,
  which covers older copies.
- **Test.** `copy_of_the_registry_does_not_revive_a_discarded_cell` in `crates/pastnet/tests/outbox.rs`.
- **What remains.** A copy that an earlier release made, or one with a queued replacement, still misleads its own machine until it is replaced by another copy.
  A queued replacement stays in the file, so that no reader trusts the retired station.
- **Cost.** Loading the registry and storing records also read the outbox. Not measured.
