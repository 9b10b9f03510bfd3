# The thief of a stopped sensor backdates readings (open)

**Found by** reading the design, and shown on real processes by the case of that name.

**No station or firmware can prevent it and accept a backlog.** A sensor's state at a time `t` determines every frame that it can send later. Take two runs with the same state at `t`. In one, the sensor is jammed for a day and then delivers
its readings. In the other its battery fails at `t`, and a day later a thief runs that state on a fast clock with values of its choice. The stations get frames of the same form at the same times. A sensor without power erases nothing,
so no firmware changes that. The first run must verify, and so the second does.

The bound is therefore the longest backlog that verifies, which is the delivery limit. Only hardware that loses its keys with its power ends the attack, and then every battery change needs a new state.

**A narrower fix was rejected.** A known clock needs an ack, so the cell could refuse one from before a sensor's first challenge. That covers only sensors that never ran, and needs a durable time per sensor that a refill and a
replacement preserve.
