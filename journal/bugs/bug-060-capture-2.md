# After a recovery, a thief voided a sensor's verified history

**Found by** an independent tester of 0.6.0, a model instance.

**Symptom.** Between `recover-cell` and `restore`, a long-declared stolen sensor got index 0 certified with the present time. After the restore, all its archived readings were `conflict`.

**Causes.** The new members took their floors only from peers, and none had any. And a tainted reading refuted verified ones.

**Fix.** `recover-cell` [closes the archive's indices](../closed-indices.md) by a record, whatever the survivors hold. A sensor that the last 48 seals lack waits until its own last seal is restored. A compromised reading no longer
refutes a certified one that is not, in both verifiers from exhibit version 7 on. Declared sensors still get their keys, so their backlog and `withdraw` work as before.

**Tests.** `recovered_cell_vouches_only_above_the_archived_indices_before_a_restore`, `sensor_of_an_unread_seal_waits_for_the_restore_also_after_a_restart`, and the exhibit cases `tainted-fork` and `fork-received-after-theft`.

**Cost.** `recover-cell` reads 48 more seals. A sensor without any sealed reading waits for the whole restore, if the archive has older seals.

**What remains.** With `--archive none`, or for readings that were never archived, nobody knows the indices. Only the verdict rule then protects the past, and only of a declared sensor. The replica and the history table store
whether a reading is refuted, so a declaration that comes later does not lift a stored conflict between two certified readings.

**On real processes.** The tester's script passes, also with `undeclared`, in one run each. It was not run with an outdated survivor.
