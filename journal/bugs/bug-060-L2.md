# A restart in a long jam leaves acked readings unverifiable

**Found by** a reader of the 0.6.0 manual (a model instance). In a simulated jam of an hour with a restart of 2 s, 204 of 645 acked readings are `clock_unknown`. **It is not fixed.**

**Cause.** Only the receipt bounds such a reading from above, and an interval over 35 minutes does not verify.

**No narrower interval can be proved.** Take two runs with the same last state and the same end of the jam, one with a downtime of 2 s and one with an hour. Until an ack the sensor has the same inputs in both,
so the readings and tags that it has made in both are the same. Only its later statement, or a time from fewer than `q` stations, can tell them apart.

| Option, each examined on paper | Why it buys a false `verified` |
|---|---|
| The sensor reports its clock's step after the ack | A thief who opens it in the jam chooses the step, and moves genuine values in time |
| Tag the readings after the ack | That thief rewrites them, against the erasure of past keys |
| Set the clock from `k + 1` shares in an outage | One retired disk and two captured members would set it. It does not help in a jam |
| Verify any interval up to the delivery limit | See below |

**The wide interval** is true only if the timestamp is a lower bound. Released firmware does not ensure that (`bug-060-capture-3.md`), and its frames look like the present one's. A state that is 2 hours ahead
and a delay of 3 hours would verify with an error of 1 hour. Besides, totals, rollups, calibrations and the choice of the site all place a verified reading at its timestamp, and none reads the clock error.
After a downtime of three days, a week's flow would count on other days, or for the logger's previous site.

A fix therefore needs a mark by which new firmware states that its bound is proved, and totals that treat a reading as an interval.

**Test.** `restart-during-long-jam.toml`, an expected failure.

## Provisional runs do not fix it

[Provisional runs](../provisional-runs.md) could verify these readings: each would state an error of 35 minutes, and the next ack would release its tags if the downtime was shorter. That was rejected, because no station can
check the release. Take two runs:

| | Honest sensor | Thief |
|---|---|---|
| Downtime | 2 s | A day |
| The first hour of readings | The sensor's | The sensor's, with the same bytes, and truly a day later |
| The next day's | The sensor's, in a jam of 25 hours | The thief's, who opens the sensor after that hour and has its keys from there on |

The stations get the same frames at the same times. A rule that verifies the first hour with an error below a day in one run does so in the other, where it is false and precedes the theft.
So only the wide interval is sound, whatever the firmware.
