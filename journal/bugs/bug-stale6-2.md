# A seal that was given up before the upgrade stops the cell

**Found by** an independent tester (a model instance), in the [fix of storage-5](bug-storage-5-giving-up-the-newest-seal.md). **Open.**

**Symptom.** Release 0.4.0 is stopped, the newest seal and its catalog entry are deleted on every member, and this release starts. All seven disks are stale, and the cell needs `recover-cell`.
Release 0.4.0 stops in the same way.

**Cause.** Only `recent.seal.entry` tells a seal that was given up from a rollback of `segments/` and `catalog/`, and 0.4.0 did not write it.

**Why a member cannot decide.** Deleting the newest seal leaves exactly the files of a rollback to just before it. After a checkpoint the log names only that seal, so it does not show how many
earlier ones a rollback took. The options were compared by reading, and none was built:

| Rule for a disk of 0.4.0 | Result after a rollback |
|---|---|
| Count the seal as given up | The member serves after `q - 1` peers, which can miss every honest holder of the lost seals |
| Restore its catalog entry, so that only its range fails | The earlier lost seals have no entry, and reads omit them silently |
| Serve once every member was copied | If all were restored from such backups, reads omit the lost seals silently |

A stopped cell is the lesser fault. The upgrade steps in the changelog avoid it.

**Test.** The case stale6-2 shows it on real processes. Its control, which starts this release once before the deletion, passes.
