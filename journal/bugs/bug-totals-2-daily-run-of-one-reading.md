# A daily run of one reading was a covered 0

- **Found by** an independent tester (a model instance).
- **Symptom.** A register that resets at midnight and gains 300 m3 in one interval totalled 0 m3, with those intervals covered.
- **Cause.** The reset and the run were bridged as a dropout and its return.
- **Fix.** In part: such a bridge is a reported gap if the reset is daily, and the register rises only from 0. A reset across a silence no longer
  counts as daily, because it matched two days at once and let a dropout's stepped return count.
- **Test.** The case `counter-daily-reset-with-one-rise` in `crates/exhibit/tests/cases`.
- **Cost.** An idle register that drops out each night has gaps. So has a daily register's silence of over three sample periods.
- **Remains.** The volume cannot count. A register that pumps 300 m3 at 06:00 and resets at midnight reads 0 for seven hours and 300 for seventeen. So
  does an idle register at 300, or at 81,000, that is disconnected each night. Counting the first adds the whole second register each day. The same
  holds for totals4-4: two runs from 0 to 1,200 in twelve steps are also two dropouts of a register at 1,200 that return in steps.
