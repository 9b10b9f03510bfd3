# J46: `up` left down a station that was still stopping

- **Found by** an independent tester (a model instance).
- **Symptom.** After SIGTERM, `up` exited with 0 and the station was gone 3 s later, in 12 of 12 trials.
- **Cause.** `up` decided once whether to start a process, and a stopping station reported that it served.
- **Fix.** A stopping station answers no probe, and `up` starts a process whenever its predecessor has gone.
- **Test.** `up_starts_a_station_that_was_still_stopping` in `crates/pastnet/tests/stations.rs`.
- **Cost.** No metrics while a station stops.
