# A sensor that was off during five replacements loses its first readings (fixed in new firmware)

**Found by** an independent tester (a model instance).

**Symptom.** 12 of the 120 acked readings of three such sensors stayed `pending`. Release 0.4.0 verified them all.

**Cause.** Five successors [await a key proof](bug-sensors-13-unopened-rekey-messages.md), which is the first valid witness. The readings of that witness precede it.

**Why witnesses cannot fix it.** Compare an honest sensor that opens five messages and delivers its first window with a thief that opens the same messages, dates a window before the theft
and has captured the two original members. The five successors receive the same blocks and the same testimony, and they are a quorum. A rule that verifies the one verifies the other.

**Why link tags do not.** The frames that ask for the time come before the first reading, so they could date the opening. But a link tag has 32 bits, only its origin can check it, and one deceived
successor completes `k + 1` with two captured members. Two tags for each of three successors would suffice, if the cell withheld the time until then. The sensor takes no sample meanwhile,
so that would replace lost readings with skipped ones.

**Fix,** in the firmware. If the sensor has applied `n - k` rekey messages while it waited for the time, it emits `2 L - 1` closing blocks, which give each successor a whole window. Its first
sample follows at least `clock_tolerance` plus 3 s later. A sensor without any block counts its key epoch instead: the first attempt counted only messages, and missed the
case, whose states are issued after the replacements.

**Test.** `sensor_that_missed_five_replacements_gives_each_successor_a_witness_before_its_first_sample`. `tests/known_bugs/stations2/idle_sensor_after_replacements.py` shows the bug with `released`.

**Cost.** Those blocks are never certified, and the first sample is 5 s later. A new sensor of a cell with five earlier replacements waits too, although it need not.

**What remains.** Released firmware. This fix missed [a sensor that has run before](bug-sensors6-1-used-sensor-after-replacements.md), whose entry has the present rule.
