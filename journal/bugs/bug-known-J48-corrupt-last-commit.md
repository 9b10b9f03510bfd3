# A corrupt last commit was taken for a torn tail

**Found by** the design of the log (`write-ahead-log.md`). An independent tester (a model instance) reproduced it on real processes.

**Symptom.** After a power loss, a station with one bad byte in its last synced commit dropped that commit and served as intact. With three such
disks, `query` exited with 0 and lacked an acked reading.

**Cause.** The log alone cannot tell that commit from one that was never completed. The two things that can, its marker and the high-water mark, were both unsynced.

**Fix.** The mark is [synced before anything is confirmed](bug-known-J9-short-rollback.md). The truncated log is then shorter than its mark, and the disk is stale.
A commit that really was torn never raised the mark. Syncing the marker instead would cost the same, and detect no rollback.

**Tests.** `corrupt_last_commit_without_its_marker_is_stale` and `power_loss_of_every_station_leaves_every_disk_intact`. The tester's script was adapted as for the rollback.

**Cost.** The same second sync.
