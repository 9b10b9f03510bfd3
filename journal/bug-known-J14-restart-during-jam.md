# A restart during a jam gives `clock_unknown` readings (open)

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** In a jam of 10 minutes with a restart, 105 of 218 acked readings were `unverifiable,clock_unknown` for good.

**Cause.** A reset loses the time, and only the cell can prove it. After 8 minutes the sensor samples with a lower bound as its timestamp.

**Why these readings cannot verify.** A verified reading has tags under the time key of its own period. After a reset of unknown length the sensor does not know that period, so it has these choices:

| Choice | Result |
|---|---|
| Tag at once, under the lower bound's key | The timestamp may be wrong by the whole downtime. This is the present behaviour, and `clock_unknown` is its true verdict |
| Keep the values and the keys, and tag after the ack | A thief who opens the sensor during the jam rewrites its buffered readings, which the brief forbids |
| Tag at once, and after the ack issue each value again under its true timestamp | The time chains have passed the lower bound plus the elapsed time, so after a short downtime the keys of those periods are erased. Keeping them gives a thief the keys of periods already left, which breaks I3, and he can then issue any values |
| Take no sample | The case passes, because the values no longer exist. That loses more |

No rule of a sensor that only tags does better. Two runs that differ only in the downtime give it the same state and the same inputs until the jam ends, so it makes the same tags in both, for the same
timestamp. That is false in one of the runs, and nothing bounds the difference. Only evidence that is made after the jam can tell the runs apart.

Released firmware never reports the step by which an ack moved its clock, and its next timestamp is on a new grid, so nothing at the stations can recover the time.

**What is left to try.** New firmware could tag a further block that states the step and the indices to which it applies. A reader could then derive a time for those readings. That needs a new payload form,
a new verdict rule in both verifiers, and a rule for totals. It was not built: such a reading would be verified for a timestamp that its tags do not cover, and a thief who opens the sensor
during the jam could choose the step, and so move genuine values in time. It also cannot help after a second reset before the ack.

[The shorter wait on LoRa](bug-sensors-12-lora-wait-for-the-time.md) is fixed.

**Test.** `tests/known_bugs/known/restart_during_jam.py`, expected to fail.
