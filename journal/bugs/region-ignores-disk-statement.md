# A repeated `replace-region --disks-destroyed` did nothing

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** It exited with 0, and all 30 readings of the outage stayed `pending`.

**Cause.** The plan had a step for a retired station only if a change was queued.

**Fix.** It also has one if the statement about the station's disk is missing.

**Cost.** One record for each station.

**Test.** `tests/known_bugs/recovery/region_ignores_disk_statement.py`.
