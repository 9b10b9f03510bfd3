# A register that resets daily totalled 0

- **Found by** an independent tester (a model instance).
- **Symptom.** 0 m3 instead of 1,500, with reported gaps. Release 0.4.0 was right.
- **Cause.** Each rise of a quarter of the day's volume mirrored the reset, so none had a supporter.
- **Fix.** Three or more similar rises count next to a reset that recurs at one time on three consecutive days. With two days, random dropouts passed.
  A draft took jitter around 0 for such resets, so each must fall from at least a quarter of the step.
- **Test.** The case `counter-daily-reset` in `crates/exhibit/tests/cases`, and the random histories with a daily reset.
- **Cost.** A dropout that starts at one time on three consecutive days, and returns in three or more similar steps, has the same readings and counts.
  A day's run of two readings is a reported gap. One of a single reading that reaches the previous day's value is taken for a dropout's return.
