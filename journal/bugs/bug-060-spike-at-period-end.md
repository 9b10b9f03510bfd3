# One spike at midnight made a day's total negative

- **Found by** an independent tester (a model instance), as a regression after 0.6.0 that was never released.
- **Symptom.** A register of 100 gal an hour, without a maximum flow, was 400,000 too high at midnight alone. The day's 2,400 gal had the total -397,600, although an earlier report said that it could only fall to 0.
- **Cause.** A cut step took any spike of up to twice the register for flow and backflow. The texts also called `total_min` a floor of later totals, while it bounds the volume.
- **Fix.** An outlier is no backflow, in both verifiers, so the day has 2,300 to 2,500. The texts say that the volume is at least `total_min`. See [the design](../bounds-of-totals.md#a-spike-at-the-end-of-a-period).
- **Test.** `outlier_at_midnight_widens_bounds_by_at_most_the_flow_of_its_step`, `only_a_glitch_within_20_times_the_flow_can_be_backflow`, and `tests/known_bugs/totals/spike_at_period_end.py`.
- **Cost.** One further assumption, and one further pass over a context that has glitches, which was not measured. The exact 2,400 of a 0.6.0 exhibit rested on a share by time, so a verifier still names the cut step and exits with 3.
