# A spare or idle sensor loses its first readings (open)

**Found by** an independent tester (a model instance).

**Symptom.** A sensor was added after four replacements, and switched on after a fifth. Its first 4 acked readings stayed `pending`. So did 12 of 120 readings of three sensors that
were off through five replacements. Release 0.4.0 verified them all.

**Cause.** Five successors [await a key proof](bug-sensors-13-unopened-rekey-messages.md), and two original members are fewer than `k + 1`. The spare has
[messages for all five](bug-sensors-7-sensor-never-rekeyed.md), although it can open only the last.

**The idle sensor cannot be fixed** at the stations. Compare an honest sensor that opens five messages and delivers readings dated before that with a thief that opens the
same messages, invents those readings and has captured the two original members. The five successors receive the same blocks and the same testimony, and they are
a quorum. A rule that verifies the first history verifies the second. A first window is no exception, because its thief can delay it and choose its timestamps.

**The spare** looks the same to the stations as a sensor that was issued from an outdated registry and can open all five messages, because no record says at which
epoch a sensor was issued. Exempting sensors that were defined after the replacement would let that one's thief in, and making no messages would strand it again.

**What is left to try.** A signed record of the lowest key epoch at which a sensor's state may be issued, which every export obeys, would exempt the spare soundly. That
changes the record format and both verifiers, and was not attempted. Until then, run an added sensor for a few windows before the next replacement.
