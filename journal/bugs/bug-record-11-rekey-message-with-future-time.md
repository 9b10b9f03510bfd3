# A rekey message moved a restarted sensor's clock into the future

Found by an independent tester (a model instance).

**How it showed.** After `replace-station` with a clock an hour ahead, every restarted sensor erased its keys for that hour, and its
readings were `unverifiable,clock_unknown`. A second tester found the same (sensors-3).

**Cause.** The message carried the start of the tenure, which a sensor without a clock takes as a lower bound. That time came from the
unchecked local clock, and was up to 64 s in the future even with a right one.

**Fix.** The clock is checked (`bug-operator-20-replacement-with-wrong-clock.md`), and the message carries a time that has passed: twice the
tolerance and 10 s before the signing. The earlier keys give a thief nothing, because the successor's testimony counts only from the start
of its tenure. Sensors need no change.

**Test.** `rekey_message_carries_no_future_time` in `crates/deployment/tests/record_times.rs`, and `tests/checks/operator-clock.sh`.

**Cost.** None.
