# `query`, `exhibit` and the station commands used an old registry

Found by an independent tester (a model instance).

**How it showed.** After a change of the time zone, `query` and `exhibit` returned the readings of another hour (also clients-11).
`replace-station` and `move-station` did not find a newer station.

**Cause.** They looked up the zone or the name before any refresh.

**Fix.** They refresh first. See `bug-verdicts-11b-old-time-zone.md`.

**Test.** `commands_decide_from_the_records_of_the_stations` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** One more round of requests.
