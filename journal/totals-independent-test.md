# An independent test of counters and site records

## Counters

77 sites on real processes had 20 days of hourly readings and a known truth, nearly all with and without a maximum flow. They had pumps, pivots, new wells, resets in local time across the end of
daylight saving time, rollovers, meter changes, replaced loggers, dropouts, spikes, jitter, backflow, stuck registers, outages of 12 days and parallel meters. For each site:

- the truth had to lie between the bounds, and the days had to add up to the whole range;
- seven days had to have the same total alone as in the range; and
- the gateway, two exhibits and both verifiers had to agree with `total`.

One fault gave a wrong lower bound. A logger showed 65535 for 14 hours of each night, and totalled 86,077 m3 for a true 43,841. The shortest glitch was then the day's true readings, so the garbage was kept
and the step to it was exact. In seeded histories with one recurring false value and no maximum flow, 281 of 832 had a lower bound above the truth.
One false reading next to a small lasting fall of an idle register did the same.

| Option | Result |
|---|---|
| Remove both the dip and the spike | Two equal spikes a day would remove every true reading, and spread a month's flow evenly |
| Explain the falls from left to right | The start of a context would decide which level is false, so neighbouring days would disagree |
| A steep rise is an exception if any reading within a day is near its other end | 2 of the 100,000 seeded histories lost their exact total, as did a pump run after one spike |
| The same, only if the register stays at or below the rise's end, or was at or above its start | Chosen, as the exception `unstable`. None of 1,272 such histories fails, and the 100,000 pass unchanged |

With three false values in turn, 12 of 307 histories still fail. The days inside such a fault can total an exact 0. [A later rule](counters-without-guessing.md#recurring-garbage) replaced this one.

A further 6,000 histories put a glitch or an outage at a reset, a rollover or a meter change. Rollovers and declared meter changes had no failure. The failures that were examined are of kinds that
`docs/counters.md` lists as invisible, most often a spike just before a reset. The time between two loggers without `--same-register` was in neither bound, and is now an exception.

## Site records

Six seeded sequences of 50 or 60 commands ran on two cells, from two machines, one of which had a stale registry. They added ratings, shifts and offsets, withdrew and voided records, renamed sites and variables,
and added, replaced and moved devices. Every row agreed with a model, and the gateway, the exhibits and both verifiers agreed with `total`. Three sequences started under 0.5.0, and `migrate` changed no row or total.

Counters kept their facts through renames, moves there and back, a change of unit, a declared logger and a voided maximum flow. Five counters of 0.5.0 with meter changes had the same totals before and after `migrate`.

## Tests that the new designs had removed

The frozen rule of exhibits up to version 5 had lost its random registers, which compared its two implementations. They are back as exhibits of version 5, with a hash of the totals that release 0.5.0 accepts.
The refusal to exchange two sites by a correction had lost its test too.
