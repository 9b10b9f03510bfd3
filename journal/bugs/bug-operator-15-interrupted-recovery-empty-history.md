# An interrupted `recover-cell` gave an empty history

**Found by** an independent tester (a model instance).

**Symptom.** After a kill just after the commit, and then `publish`, `query` exited with 0 and none of the archived readings.

**Cause.** The new stations' catalogs, which make them refuse a range until its seals are back, were written after the commit.

**Fix.** They are written into the staged directories, so the commit includes them. After an earlier failure the command can be repeated.

**Tests.** `new_station_is_committed_only_with_its_prepared_files`.

**Cost.** None.
