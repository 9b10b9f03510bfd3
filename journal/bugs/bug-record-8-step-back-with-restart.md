# A restart let the clocks step back by up to two hours

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After a restart with clocks 1 h 45 min behind, a cell acked, and 8 readings verified with timestamps 6,299 s before the true time.
The manual's limit is one hour.

**Cause.** A started station knew only the start of its key period, which is up to an hour old, and allowed one hour before that. Two related
faults needed no restart. Each accepted step became the new reference, so several steps of under an hour passed in any number. And the forward
limit of a running station was 7 days and one hour.

**Fix.** `TimeMark` is the highest confirmed time plus the monotonic time since. It is saved in `keys/time-mark` whenever it has moved by a minute, before
anything is acked at that time. A clock is plausible from 59 minutes before the mark to 7 days after it. Only peers or an operator who confirm an
implausible clock lower the mark. It runs slow by 1,000 ppm, so that a fast monotonic clock does not stop a cell after a year.

The mark is separate from the trusted time, which evolves the signing key. A mark from a clock that was ahead must not erase keys.

**Not fixable.** A station cannot know how long it was off, so that time adds to the hour.

**Tests.** `steps_back_add_up_to_the_limit_with_and_without_restarts` and `running_cell_refuses_a_step_just_over_seven_days_ahead`.

**Cost.** Two syncs a minute. A step back of 59 to 60 minutes now needs a confirmation too.
