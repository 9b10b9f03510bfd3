# A change of stations left the outbox although no station had it

**Found by** an independent tester (a model instance).

**Symptom.** With every station off, `publish` and `move-station` exited with 0, and the stations never learned the change.

**Cause.** The writer required no cell for a station's definition or address, and a failed check of its id was ignored.

**Fix.** These records need a quorum of the station's cells, or of any one cell for a relay. A queued addition is not sent until a quorum has answered the check.

**Tests.** `station_records_need_a_quorum` and `change_stays_queued_until_a_quorum_holds_it`.

**Cost.** `move-station` in a cell without a quorum exits with 1. It still reaches the stations that run, and stays queued.
