# A statement about disks overrode an amended recovery

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A second machine repeated `recover-cell --disks-destroyed` while the cell was unreachable. After the retry, 13 verified readings gave `no_quorum`.

**Cause.** The statement signs the recovery again, and the latest record applies. The command signed its outdated copy, because the refresh before it was optional. `replace-station` required a quorum of any one cell, not of that one.

**Fix.** `publish_erased_disks` requires a quorum of each affected cell before it signs, for every command.

**Cost.** The statement cannot be queued while the cell has no quorum. Two machines that sign at the same time can still override each other; a repeated amendment repairs that.

**Test.** `tests/known_bugs/recovery/disk_statement_voids_amendment.py`.
