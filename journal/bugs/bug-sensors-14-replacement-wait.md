# `replace-station` did not wait for a sensor that was last heard before the previous replacement

**Found by** an independent tester (a model instance).

**Symptom.** A sensor lost its radio for a minute. Three replacements ended within 37 s, and 27 of its 37 acked readings stayed `pending`.

**Cause.** A notary counted a sensor only from a frame that arrived while it held a rekey message for it. That count was in memory, so each
restart and each replacement, which reopens the notary, also erased it. It rested on the frame's key epoch, which a captured origin can forge.

**Fix.** The newest member counts the sensors that the cell's stored readings show alive in the last ten minutes, and of which it has had no
valid witness ([the proof](bug-sensors-13-unopened-rekey-messages.md) that it needs anyway). Both facts are on its disk. Sensors apply their messages in
order, so that member's keys imply all others. The command waits until the count is 0. Retired and declared sensors do not count.

**Tests.** `crates/sim/tests/regressions/replacement-waits-for-jammed-sensor.toml` and
`successor_awaits_a_silent_sensor_for_ten_minutes_also_after_a_restart`.

**Cost.** A sensor that stops shortly before a replacement delays the next one by up to ten minutes, as the manual says. A running sensor delays it until
its first whole window. A captured newest member can block the wait, as it already could by not serving; replacing that member does not wait for it.
