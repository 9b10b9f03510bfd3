# A disk that was declared after its statement still counted as erased

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** With three exposed disks, two successors went on vouching with inherited secrets: 8 readings verified that the other order of the commands left `pending`.

**Cause.** Only the command that signs the statement looked at declarations.

**Fix.** `can_retired_disks_forge` counts a declared station as exposed, in either order.

**Cost.** None beyond the documented rule.

**Test.** `tests/known_bugs/recovery/declared_disk_counts_as_erased.py`.
