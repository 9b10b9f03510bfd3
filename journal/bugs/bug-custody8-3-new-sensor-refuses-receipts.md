# A sensor that had never had an ack refused every custody receipt (fixed)

**Found by** an independent tester (a model instance), on real processes. No release had the bug.

**Symptom.** New sensors that were switched on during a backhaul outage, beside a working member, took 618 of 780 samples, and none once their buffers were at the limit.

**Cause.** [The hourly expiry of custody keys](bug-sensors6-2-retired-relay-forges-receipts.md). A receipt had the low 16 bits of the hour, which the sensor expanded from the time of its last ack. Without one
that time was 0, so it derived the key of an hour before 1978. A sensor that restarted in an outage also expired a relay's keys by its own evictions.

**Fix.** The expiry is undone, so the check of a receipt uses no time.

**Test.** `sensor_without_a_clock_accepts_custody_receipts_and_skips_no_sample`.

**Cost.** A retired relay's keys are valid again until their members are replaced.
