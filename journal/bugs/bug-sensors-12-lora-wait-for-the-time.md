# A LoRa sensor waited 4 minutes for the time instead of 8

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After a reset without an answer, a sensor with a period of 80 s took `clock_unknown` readings after 239 s.

**Cause.** The wait was a count of timeouts, which assumed that each lasts one sample period. They start at 6 s and end at three quarters of it.

**Fix,** in the firmware. The wait also needs 8 minutes of monotonic time. Released firmware keeps the shorter wait: it applies only when no station answers.

**Test.** `a_lora_sensor_waits_8_minutes_for_the_time_at_every_sample_period`.

**Cost.** Such a sensor takes no sample in the additional minutes.
