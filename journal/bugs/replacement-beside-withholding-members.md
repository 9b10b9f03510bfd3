# Two withholding members stopped a cell for good after a replacement (narrowed)

**Found by** the simulator's random schedules.

**Symptom.** An honest member is replaced beside two captured ones. The successor never catches up. `recover-cell` refused too, because seven members answered.

**Why the stop stays.** An acked reading can be on the two captured members, the predecessor and only two of the four other honest members. A successor that copies from four peers cannot tell those four from the
two captured and the other two, so it needs five. A probe before the revocation does not help: a captured member serves the operator, and withholds from the successor afterwards.

**Fix of the part that was final.** `recover-cell` no longer counts the answer of a named member that is declared, or beside one, that has a stale disk. The four honest members are then the survivors.

**Test.** `declared_members_that_answer_do_not_prevent_a_recovery_with_the_successor_that_they_block`. On real processes, the command was refused before the fix and succeeded after it, beside two declared members that ran and one that was off. No member withheld data in that run.

**Cost.** As after any recovery, completeness before it is unproven.
