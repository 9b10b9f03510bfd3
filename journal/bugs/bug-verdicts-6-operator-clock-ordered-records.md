# A fast clock made a later revocation void nothing, and switched clone detection off

Found by an independent tester (a model instance).

**How it showed.** After a revocation that was dated an hour ahead, a second one with `--void` had no effect. After a withdrawal with such a
clock, the cell ignored forks for an hour.

**Cause.** The issue time is the signer's clock. It orders the revocations of a key, and is the time until which a withdrawal clears a
sensor.

**Fix.** `key revoke` and `withdraw` refuse a clock that the stations contradict. For records that exist already, `ChangeBuilder` dates a
revocation, a time zone, an address change or a station's amendment after the one that it supersedes.

A withdrawal that an earlier release or a thief has dated in the future needed [another fix](bug-verdicts-6c-future-withdrawal-hid-clone.md).

**Test.** `record_supersedes_one_that_is_dated_in_the_future` in `crates/deployment/tests/record_times.rs`, and
`tests/checks/operator-clock.sh`.

**Cost.** None beyond the clock check.
