# A recent damaged seal gave two verified readings for one index

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After the loss of a whole cell, and one flipped bit in each seal of a sensor's readings, its thief got `verified` readings at indices 4 to 13. The earlier exhibit of the genuine ones still verified.

**Cause.** For the last 48 seals, the recovery closed the indices of the intact leaves and ignored the lost ones. It skipped a seal with a damaged header. Only older seals counted as unread.

**Fix.** A seal that cannot be read completely counts as unread. If its header is valid, the recovery also records its intact leaves and the sensors that it may hide, as `restore` does for an older one.

**Cost.** Sensors without a reading after the damaged seal wait for `restore`, and those that it may hide wait for an intact copy.

**Test.** `tests/known_bugs/recovery/recent_damaged_seal_reopens_indices.py`.
