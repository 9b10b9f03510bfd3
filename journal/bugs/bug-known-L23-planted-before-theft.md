# A reading that was planted just before a theft verified

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A sensor died, and an origin sent a reading in its name with invalid witnesses. A thief opened the sensor seconds later and sent the valid ones. The reading verified with a
`received_at` before the compromise time.

**Cause.** A notary signed the time at which it had first stored the reading, although that block's own witness was wrong.

**First fix.** The reading whose block carries this slot's witness gets the time at which the valid witness arrived. With a `window_length` of 1 that is every reading.

**Test.** `reading_planted_with_an_invalid_witness_gets_the_time_of_the_valid_one`.

**What remained.** With a longer window, most slots' witnesses travel in later blocks. Such a slot sees the same blocks at the same times whether a living sensor sent the reading or an origin
planted it, so no rule accepts only the first. Signing the time of the window's last block for every reading would end it. `received_at` would then be one or two sample periods after the arrival for
most readings, and a sensor's last acked readings before any compromise time would be `unverifiable`.

**Fix.** That rule was built: `vouch_readings` signs `complete_s`, and `STORED_WHILE_ALIVE` goes. The simulator's checker then needs no 60 s of grace for a planted reading. The script passed
three times of three, and so did all 78 regression scenarios under the stricter checker, and the process tests `receive_times`, `query` and `clones`.

One run of `tests/checks/promises.sh` failed with it, through [an unrelated fault of `latest`](bug-latest-omits-ended-variables.md). The test is
`reading_stored_before_its_witness_gets_the_time_of_the_witness`; the earlier rule gave other times for the same input.

One simulated cell, with 200 sensors at 10 s, a window of 3, 2% radio loss, seals every 10 minutes and 26,395 readings:

| Bytes per reading | Storage time | Time of the complete window |
|---|---|---|
| Seals, at one station | 1.90 | 1.99 |
| Messages between stations, all seven | 341 | 343 |
| Read by the sweeps | 29.0 | 30.1 |

The latencies of acks, certificates and verdicts were equal. A notary's receive time rises by at most 60 s, since a window that takes longer already gets the time of its completion. Sensors with
a `window_length` of 1 are unaffected. A delivery limit would have to exceed the longest outage plus a window. A reading still verifies only after its `received_at`, so one that was verified before a compromise time stays verified.

**Cost.** A captured origin that alters a block's witnesses can delay its receive time until the genuine block arrives.
