# A sensor's next timeout stayed in the past

**Found by** an independent tester (a model instance), in random schedules of the C library.

**Symptom.** After a jam during a burst of readings, `pastnet_get_next_timeout` returned a past time while nothing was due, so firmware would not sleep.

**Cause.** The timeout was the end of the burst if blocks were due *at that time*. By now they were a backlog, which waits for the replies to two frames.

**Fix,** in the firmware. `poll_transmit` ends the burst when it finds that state. Released firmware stays awake until the backlog's replies or timeouts; it loses no reading.

**Test.** `a_burst_block_that_waits_behind_a_backlog_leaves_no_timeout_in_the_past`.

**Cost.** None known.
