# `restore` omitted an archived declaration

**Found by** an independent tester (a model instance).

**Symptom.** After a recovery, `restore` exited with 0 and gave the cell its seals without the declaration. Tainted readings were `verified` on other machines.

**Cause.** It sent only the records that were new to the local registry, and the gateway's machine has them all. The gateway returned seals and no records.

**Fix.** `Client::restore_records` asks the members what they hold, and writes the rest to a quorum. `restore` and the gateway call it before they send a seal.

**Tests.** `restore_sends_known_records_to_each_cell_that_has_a_quorum` and `gateway_returns_the_lost_records_with_the_seals`.

**Cost.** Two requests to each member. A gateway's pass that returns seals also reads the archive's registry.
