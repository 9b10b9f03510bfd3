# A sensor took the wait for a full frame for an outage

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** With 4 variables, a period of 2 minutes and 15 blocks per frame, a sensor in a healthy cell skipped 56 samples and took 15.

**Cause.** The length of an outage was the age of the oldest buffered block, also if that block had never been due.

**Fix,** in the firmware. The outage starts at the block that completes the oldest frame. Until a frame is complete there is none.

Released firmware keeps the fault if it was built with `min_blocks_per_frame` above 1. It sends nothing while it waits, so no station can answer it.

**Test.** `the_wait_for_a_full_frame_does_not_count_as_an_outage`.

**Cost.** None without batching. With it, an outage is thinned later, so less of the buffer is left for the night.
