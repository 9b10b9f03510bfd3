# record-2: one station with a wrong clock emptied a total

**Found by** an independent tester (a model instance).

**How it showed.** One of seven members restarted with its clock 5 s or 10 minutes off, and two others were 100 ms further away. `total` and an
accepted exhibit had no total and a coverage of 0, in 30 of 30 attempts.

**Cause.** A station with an unconfirmed clock signs summaries as of its last trusted time. The reader ended at the first `q` summaries, whose
earliest time is the as-of time.

**Fix.** A page is not final while its as-of time precedes its end and lags the `(k + 1)`-th latest summary by more than twice the clock tolerance
plus the duration of the requests. It then waits for the other slots, up to the page timeout. Captured stations cannot cause that wait with late
times, and with early ones they gain what silence gives them. Silencing such stations was rejected, since it costs quorums.

**Test.** `stations_with_a_wrong_clock_do_not_lower_the_as_of_time` in `crates/client/tests/reader.rs`.

**Cost.** Beside a wrong clock, a read takes as long as the `q`-th station with a right one. A lag within the margin is still accepted; it only
affects ranges that ended within seconds.
