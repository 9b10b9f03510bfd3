# `declare` named a voided definition

Found by an independent tester (a model instance).

**How it showed.** A sensor had been voided and added again. A machine that had seen neither declared the old number, and the readings
stayed `verified`.

**Cause.** A name that the local registry knew was never looked up again.

**Fix.** `declare` resolves its names and times with a quorum of their cells. Without one it still sends the declaration, since the stations
that store it spread it later. In that case, and after a prompt, it resolves them again after the write and fails if they differ. `query`,
`exhibit`, `records` and `replay` refresh likewise.

**Test.** `declaration_names_the_present_sensor_of_a_redefined_id` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** A declaration needs two more round trips, and is sent up to 16 s later if one of its cells has no quorum.
