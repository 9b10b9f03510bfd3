# `recover-cell` accepted a revoked survivor

**Found by** an independent tester (a model instance).

**Symptom.** An interrupted `replace-station` had revoked a member, and three others were lost. The recovery left a cell that no command could finish.

**Cause.** The successors wait for each survivor, and a revoked one cannot connect.

**Fix.** The command refuses before it signs anything, and says to name that station as lost too. A cell in that state now accepts [a second recovery](bug-tools3-6-survivor-dies-during-recovery.md).

**Test.** `recovery_refuses_a_missing_archive_and_a_revoked_survivor`.

**Cost.** None.
