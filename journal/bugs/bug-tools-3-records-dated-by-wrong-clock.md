# `configure`, `retire` and `move-station` had no effect with a wrong clock

Found by an independent tester (a model instance).

**How it showed.** With the clock a day ahead, a new delivery limit and a retirement applied only a day later. With the clock behind the
previous move, `move-station` changed nothing. All exited with 0.

**Cause.** A record applies no earlier than its issue time, and address changes are ordered by it.

**Fix.** See `bug-operator-20-replacement-with-wrong-clock.md` and `bug-verdicts-6-operator-clock-ordered-records.md`.

**Test.** `tests/checks/operator-clock.sh`, and `record_supersedes_one_that_is_dated_in_the_future` in
`crates/deployment/tests/record_times.rs`.

**Cost.** None beyond the clock check.
