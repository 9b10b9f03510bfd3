# Two sensors had one name, and `declare` took the wrong one

**Found by** an independent tester (a model instance).

**Symptom.** `add --offline` and `publish` repeated a name that another cell had. `declare` exited with 0, and the real device's readings stayed `verified`.

**Cause.** The outbox compared only numbers, in one cell, and a name selected the first of its sensors.

**Fix.** `publish` asks every cell and skips a queued sensor whose name exists. Cells share no quorum, so a duplicate stays possible: `declare`, `retire`, `query`,
`exhibit`, `records`, `log` and the gateway's `sensor` filter take every sensor of a name. Failing instead would let a thief block a declaration.

**Tests.** `queued_sensor_is_skipped_if_another_cell_has_its_name`.

**Cost.** A command on a machine with a queued change asks every cell first.
