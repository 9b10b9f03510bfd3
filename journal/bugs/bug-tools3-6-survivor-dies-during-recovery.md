# No command accepted a survivor that died during a recovery

**Found by** an independent tester (a model instance).

**Symptom.** A fourth member died before the three successors had copied from it. `replace-station` named `recover-cell` as the remedy, which named `replace-station`.

**Cause.** `recover-cell` counted the waiting successors towards a quorum.

**Fix.** It leaves out a recovery's successors whose disks are not intact. They no longer wait for a survivor that has been replaced.

**Test.** `tests/known_bugs/tools/survivor_dies_during_recovery.py`.

**Cost.** None.
