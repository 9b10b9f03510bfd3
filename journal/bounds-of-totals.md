# Bounds wherever the readings leave a choice

## The problem

Release 0.6.0 stated several uncertain volumes as exact: a day's share of a silence, the newest readings, a jump without a maximum flow, an idle step before a reset, and a gap's upper bound.
The classifier of glitches is unchanged. Every rule here only widens a bound.

## A period that ends inside a step

A part of a step of over a hold gets `-w` to `greatest + w`, where `w` is the sum of the falls through those omitted readings that flow and backflow could explain. Without `w`, the day before a
backflow is outside its bounds, because the omitted reading can be the true one.

| Option | Result |
|---|---|
| Use every omitted reading for `w` | On paper: a spike of 99,999,999 at midnight gives a day the lower bound -99,999,999 |
| Narrow a part by the maximum flow | Not built. It is valid, but a reading's clock error would enter the bound |
| Let `--accept` resolve a cut | Not built. An acceptance of a long exception, signed under 0.6.0, would make its days exact shares again |

Bounds do not add up over days. A day's state therefore keeps the additive share by time, and its cut steps. Joining days drops each step that has become whole, so the gateway's rollups give exactly the total of the rows.
SQL gets the additive figures as columns.

The seeded histories used to skip each midnight within a day of a fault. They now check every midnight whose enclosing step ends at true readings, and all 100,000 pass. Checking every midnight
failed 10,707; those that were examined had a glitch that is kept, such as jitter or a register that lags. Days of an undeclared daily reset are still not checked: in those that were examined, one reset had the readings of a dropout.

## The newest readings

| Option | Result |
|---|---|
| `total` leaves out the provisional steps | On paper: every total of the last two to three days is 0, including each trial and the dashboard's today |
| Only the last step is provisional | A spike can last a day, and `unstable` looks further |
| `total` stays, with `total_min` and a widened `total_max` | Chosen. A step is provisional exactly while its context is open |

Each seeded history is also cut off at one reading, often inside a glitch. The truth is between `total_min` and `total_max` in all 100,000.
A retired register is final, so its last reading is true by assumption unless it is a jump.

## Jumps

Without a maximum flow, only the meter's other flow gives a scale. Of 10,450 seeded histories that need no exception, these got a false jump, with a least size of 100 units:

| Factor | Histories |
|---|---|
| 10 | 113 |
| 20 | 46 |
| 100 | 16 |

The factor 20 was chosen, since a missed jump is a wrong total and a false one costs a signed maximum flow. The least size then became 200 units, because an existing test has a rise of 200 after jitter of 1.
Two similar jumps within five days hide each other. An idle register has no scale, so there a step must more than double it, or be contradicted by a glitch at the lower value.

## The faults that stay assumptions

For each of the nine kinds, the least flag that would catch it was counted on the first 30,000 seeded histories. Ordinary ones have flow, glitches and outages, and no other event.

| Kind | The flag | Ordinary histories that it hits |
|---|---|---|
| A lasting rise below the jump's factor; a long glitch that looks like one | Any rise | 6,659 of 6,659 |
| A false first or last reading of a finished register | A rise in the first or last step | 2,904 of 6,659 |
| A register that stands still | Any idle step | 6,078 of 6,659 |
| Rising spikes on a register at 0 | A rise after a blank 0 | 2,854 of 3,299 new wells |
| Garbage near the true level | Any step with backflow among its omitted readings | 5,125 of 6,659 |
| A restart that is made up for | Any bridged deep dip on a register that can restart | 3,085 of 6,659 |
| A restart near the top of the dial, or a hidden turn | Any rollover without a maximum flow | 1,443 of 1,600 dials |
| A disconnection at 0 under a schedule | Any step to 0 | 1,278 of 1,710 |
| Hidden backflow | Any silence or omitted reading | 6,600 of 6,659 |

Flow before a scheduled reset is no longer an assumption. That costs a meter with a daily reset one exception a day, unless it is read at the time of the reset.

## Cost

`total --archive` of 20 counters over four days at 10 s took 0.71, 0.80, 0.74 and 0.72 s of user CPU, against 0.62, 0.70, 0.68 and 0.71 s with 0.6.0, in alternating runs on a busy machine.
The newer build also had the release's other changes.

## A wrong guess

Earlier exhibits were first compared with the new bounds as before. An empty `total_max` from a gap then allowed any greater total, and a version 4 total of 899,002 for 5 was accepted. The existing cases caught it.
A greater total now needs an exception other than a cut.

## A spike at the end of a period

A tester found that `w` took any spike of up to twice the register for flow and backflow, unless a maximum flow was signed. A spike of 400,000 at midnight gave a day of 2,400 the total -397,600.
The seeded histories only checked that the truth is within the bounds, which any wide bound passes. They now also check the width, and cap the false jumps of new registers.

| Option | Result |
|---|---|
| Leave out a glitch whose rise or fall is a jump | On paper: an idle register has no scale, so it keeps the total -400,000. A true jump with a small backflow after it loses that backflow |
| Leave out a glitch that exceeds both ends of its step by over 20 times the step's change and each other rise | Chosen. That no such flow and backflow cancel is a stated assumption |
| Make `total_min` a floor of every later `total` | Not possible without a maximum flow: a smaller spike, or a lasting fall, can be backflow |

`total_min` bounds the volume, so the report and the manual now say that. A later `total` can be below it.

Of 9,997 ordinary new registers, 285 have a false jump. That misses the 1% of the other histories, so that limit is an expected failure, and the count may not grow. The rule of jumps is unchanged.
