# After the recovery of a whole cell, the gateway neither served nor archived it

- **Found by** an independent tester (a model instance).
- **Symptom.** It answered 503 until a restart.
- **Cause.** It learned records only from the members that it knew, and none was left.
- **Fix.** While a cell has no quorum, it reads its deployment directory's registry every 5 s, and takes that if it has a new member of the cell. A
  gateway on another machine needs the new `registry` file, and no restart.
- **Test.** `running_gateway_serves_and_archives_a_cell_after_the_recovery_of_all_members` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** Those reads, during an outage.
