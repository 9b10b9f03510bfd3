# An old disk passed as intact after a refill

**Found by** an independent tester (a model instance) on real processes, and at the same time by reading the marks for [the short rollback](bug-known-J9-short-rollback.md).

**Symptom.** Members started once without their data disks, refilled, and later got the old disks back. They served at once. `query` exited with 0 without 15 of 150 acked
readings, and a declared sensor's readings were `verified`.

**Cause.** The refilled log counted its records from 0, which lowered the mark. The older, longer log then passed the comparison.

**Fix.** A slot's or the registry's log that is shorter than its mark continues 2^32 records above it. A mark thus never decreases, and every earlier copy of the log is shorter.
A mark that an earlier release has already lowered stays so until the log has grown past the old copy.

**Test.** `backup_of_a_longer_log_is_stale_after_an_empty_disk_has_caught_up`.

**Cost.** None measured; the formats are unchanged.
