# An independent test of counter totals

A tester who wrote none of the rule tried meters' faults with a known truth, on real stations at commit ef9ea41c.

## Method

`build_history --readings` loaded 216 meters: 54 kinds of fault with 4 seeds each, over 18 days that include a month's end and the end of daylight saving time.
Each is a pump, a pivot or a steady flow, read hourly or every 15 minutes, with or without a modulus and a maximum flow. Most faults are within 90 minutes of a local or UTC midnight.
The kinds are spikes, garbage, dropouts, jitter, backflow, outages, meter changes, scheduled resets, rollovers, and new wells that idle at 0, declared or not.
13 further sites had `replace-sensor` between two loggers' readings. The seeded meters' facts were signed in one batch; `annotate` itself signed those of the 13 sites, and four resolutions.

The truth must lie between `total` and `total_max` in each hour, day, week and month; days and months in three time zones. Periods count as one across a boundary that no true reading determines.
The Python verifier's rule alone searched 4,000 further histories with up to three adjacent faults. Its one new class of hit was then repeated on stations.

## Agreement before the fix

| Comparison | Result |
|---|---|
| Bounds are equal exactly without an exception, and periods add up | All 108,000 rows |
| The gateway against `total`, in 9 requests | No row differs. Rollups served 3,738 of 3,888 days |
| A short range against the same days of a long one | No row differs |
| The history table, after 31 drops, 38 acceptances and 116 estimates | None of 3,888 days differs |
| Three exhibits' `totals.csv`, and the reports of the two with 216 sites | Equal to `total`. Both verifiers accept all three |
| The 13 replaced loggers | Each day is within its bounds, except two that a silence divides |

The checks can fail. A day that was changed by 1 gal was found in 386 of 386 trials, and both verifiers rejected a changed `totals.csv` and a changed report.

## Wrong totals

| Readings | Truth | `total` |
|---|---|---|
| A new well at 0 has two single spikes of 65535, 31 hours apart | 0 | 65,535 |
| It has one spike, idles for 89 hours, and then runs | 0 on each idle day | 1,582 a day |
| It runs for 10 hours, is silent for 100, and then reads one 0 | 60,000 on the first day | 10,179, exact |
| Any register: one spike, 80 hours of silence, one 0 | 2,900 | 99,499,999 |
| Any register: one 0, 80 hours of silence, one low value | 2,900 | 505,793 |

In the first and the last two, the false step was exact and unlisted, so accepting or estimating the adjacent exception kept it. The last three had one cause: a context ended at the nearest reading, even a blank one.
The seeded meters have one fault each, and showed only the second. The others came from cases written one by one and from the search with adjacent faults.

## After the fix

At commit cf741f1f, on stations, the first two cases are exceptions whose bounds contain the truth on each day, and the other three are exact.
The same 216 meters ran again with 16 of those kinds, all 16 within their bounds. The gateway, the history table, an exhibit, both verifiers and the replaced loggers agreed again. The resolutions were not repeated.

With the Python rule alone, each remaining hit of the 4,000 histories that was examined has spikes a horizon or more apart. Of 1,080 seeded meters, 82 had a day outside its bounds before the fix, and 60 after it.

Idle days can still get a `total` above 0, because a step's least volume is spread over its omitted zeros. Each case seen on stations had an exception on those days:

| Case | Idle days' `total` |
|---|---|
| An undeclared daily reset. The fix raised this from 5 to 9 of 20 seeds | 15 to 360 gal |
| A small spike or jitter on a register at 0, shortly before its first run | Up to the first step's volume. With jitter, the next day was exact and too low by as much |

## Listed limits, as a user sees them

Before the fix, 29 of the 216 meters had an hour outside its bounds, and 18 a local day. After it, 23 and 17 had. Those that the tables above do not explain are listed limits:

| Limit | Example | Would a user have understood it? |
|---|---|---|
| A period that ends in a silence or a dropout gets a share by time | 5,792 for 9,661, with a coverage of 1 and no exception. 76 of 3,888 days were such exact shares, and are not among the 18 | Not at the time: no row or note marks it. The guide and the columns' specification now say so |
| The last step before a backflow is omitted as a spike | A pump stops at midnight and its line drains: 19,000 and 2,000 for 24,000 and -3,000, exact | No. The guide says that backflow changes nothing |
| A rollover to exactly 0, where the register then idles, is a dropout | 56,896 for 61,677, exact | No, but it is rare |
| Flow starts after the last reading before a scheduled reset | 0 for 5,700, exact even with a maximum flow | Only from the list. A timer that starts a pump an hour before the reset would lose that hour daily |
| An undeclared restart in the upper half of a declared dial | 30,051,600 for 104,820, exact | Yes: `peak_flow` shows it |
| Backflow below 0 on a new register | 15,630 for 15,615, with an exception | Yes |

Not tested: decimal registers, units other than gallons, parallel meters, offsets and exclusions, yearly resets, late readings, and failing stations.
