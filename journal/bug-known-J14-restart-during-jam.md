# A restart during a jam gives `clock_unknown` readings (open)

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** In a jam of 10 minutes with a restart, 105 of 218 acked readings were `unverifiable,clock_unknown` for good.

**Cause.** A reset loses the time, and only the cell can prove it. After 8 minutes the sensor samples with a lower bound as its timestamp.

**Why these readings cannot verify.** A verified reading has tags under the time key of its own period. After a reset of unknown length the sensor does not know that period, so it has three choices:

| Choice | Result |
|---|---|
| Tag at once, under the lower bound's key | The timestamp may be wrong by the whole downtime. This is the present behaviour, and `clock_unknown` is its true verdict |
| Keep the values and the keys, and tag after the ack | A thief who opens the sensor during the jam rewrites its buffered readings, which the brief forbids |
| Take no sample | The case passes, because the values no longer exist. That loses more |

Released firmware never reports the step by which an ack moved its clock, and its next timestamp is on a new grid, so nothing at the stations can recover the time.

**What is left to try.** New firmware could tag a further block that states the step and the indices to which it applies. A reader could then derive a time for those readings. That needs a new payload form,
a new verdict rule in both verifiers, and a rule for totals. It was not built. It cannot help after a second reset before the ack.

[The shorter wait on LoRa](bug-sensors-12-lora-wait-for-the-time.md) is fixed.

**Test.** `tests/known_bugs/known/restart_during_jam.py`, expected to fail.
