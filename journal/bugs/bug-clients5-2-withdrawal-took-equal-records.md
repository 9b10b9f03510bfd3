# clients5-2: `withdraw` also withdrew equal records that were added separately

**Found by** an independent tester (a model instance).

**How it showed.** Withdrawing a meter change of the wrong device also withdrew that of the right one: 1,300 m3 instead of 1,400. Withdrawing a superseded shift withdrew the equal one that had restored it.
Repeating a withdrawal withdrew the offset that had been added again.

**Cause.** Every record with an equal entry counted as a copy, and the named record itself did not have to be in force.

**Fix.** The named record must be in force. A meter change has no copies. Equal ratings or shifts with a competing one between them are separate additions; they are matched across
devices from the last one back, because a device that joined later has only the last.

**Tests.** `withdrawal_keeps_an_equal_meter_change_of_another_device`, `withdrawal_keeps_an_equal_shift_that_was_added_after_a_tied_one` and `repeated_withdrawal_keeps_a_record_that_was_added_again`
in `crates/deployment/tests/series.rs`. All failed without the fix.

**Cost.** After the shifts A, B and A, withdrawing the last and then B is refused if a device joined after the first A, which would then apply only to the others. Adding A again first ends the refusal.
A meter change that an earlier release copied, or that a correction renamed in several cells, needs one `withdraw` for each record.
