# A sensor that was off during five replacements loses its first readings (open)

**Found by** an independent tester (a model instance).

**Symptom.** 12 of the 120 acked readings of three such sensors stayed `pending`. Release 0.4.0 verified them all.

**Cause.** Five successors [await a key proof](bug-sensors-13-unopened-rekey-messages.md), which is the first valid witness. The readings of that witness precede it.

**Why witnesses cannot fix it.** Compare an honest sensor that opens five messages and delivers its first window with a thief that opens the same messages, dates a window before the theft
and has captured the two original members. The five successors receive the same blocks and the same testimony, and they are a quorum. A rule that verifies the one verifies the other.

**Why link tags do not.** The frames that ask for the time come before the first reading, so they could date the opening. But a link tag has 32 bits, only its origin can check it, and one deceived
successor completes `k + 1` with two captured members. Two tags for each of three successors would suffice, if the cell withheld the time until then. The sensor takes no sample meanwhile,
so that would replace lost readings with skipped ones.

**What is left to try.** New firmware could send two windows of closing blocks once it has the time, and take its first sample `clock_tolerance` later. Those blocks would never be certified. It was not attempted.
