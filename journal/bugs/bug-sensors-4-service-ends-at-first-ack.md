# The first ack ended a service

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A technician started a service on a device that had been off for two hours. The first ack ended it, so opening the enclosure 5 s later erased the keys.

**Cause.** The end of the service was an hour after the unknown clock's lower bound, and stayed there when the ack moved the clock.

**Fix,** in the firmware. A service that starts without the time is marked as relative. Each reply that moves the unknown clock moves its end by as much, and the ack that sets the clock
removes the mark. The mark is stored, because a battery change is a reset. A service that started with the time is never extended.

**What cannot be fixed.** The stations learn nothing of a service, and must tell released firmware the true time. On such a device the technician must wait for the first ack.

**Tests.** `a_service_that_starts_without_the_time_lasts_an_hour_after_the_first_ack`; `the_first_ack_does_not_extend_a_service_that_started_with_the_time` guards the other side.

**Cost.** A state with the mark has version 4, which released firmware refuses. Every other state, and so every export, keeps version 3.
