# Readings dated after a retirement verified if they were planted before it

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** Five readings that claimed a clock error of 35 minutes were sent 40 s ahead of their timestamps, and the sensor was then retired. All verified, with a `received_at`
39 s before their timestamps.

**Cause.** An end of service applies to the readings that are received after the cell stored it, and notaries signed the time at which they had stored the block.

**Fix.** A notary signs no receive time that is more than `clock_tolerance` before the timestamp. It vouches only after the timestamp, so the time is still one by which it held the reading.

**Rejected.** Comparing the stored time of the retirement with the timestamp in the verdict function. That would take `verified` from stored readings, and reject earlier exhibits.

**Test.** `receive_time_precedes_the_timestamp_by_at_most_the_clock_tolerance`.

**Cost.** `received_at` no longer shows by how much a sensor's clock was ahead, beyond the tolerance. A reading can still be dated up to the tolerance and one second after the stored time.
