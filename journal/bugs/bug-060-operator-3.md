# `replace-station` discarded a running station's spool

- **Found by** two testers of 0.6.0 (model instances). With `--no-wait`, 58 of 70 readings had no row (operator-3). Without it, a restart of 2 s during the wait lost 60 of 68 (operator2-2). Both exited with 0.
- **Cause.** `--no-wait` skipped both checks of the spool. And one failed status request counted as a dead station, although the previous poll had shown frames.
- **Fix.** `--no-wait` checks the spool once, and refuses. `SpoolWatch` keeps the last reported count while the station does not answer. `retire --station` and `replace-region` use the same code.
- **Not done.** A station that is down when the command starts still counts as dead, and one that is already revoked cannot deliver its spool.
- **Test.** `station_with_a_spool_is_not_revoked_without_a_wait_or_when_it_stops_answering`.
