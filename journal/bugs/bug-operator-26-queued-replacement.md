# operator-26: a sensor that was added during an interrupted replacement was never rekeyed

**Found by** an independent tester (a model instance).

**How it showed.** The sensor never got the successor's keys, so with two more members off it had no acks.

**Cause.** A replacement made rekey messages only for the sensors in its first snapshot of the registry.

**Fix.** That of sensors-7: `replace-station` makes every message that a sensor of the cell lacks, also when it is repeated.

**Test.** `crates/deployment/tests/rekeys.rs`. The tester's reproduction passes on real processes.

**Cost.** None measured.
