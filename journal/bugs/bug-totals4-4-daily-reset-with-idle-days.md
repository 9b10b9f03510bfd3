# A register that resets daily lost its flow unless it ran on three consecutive days

- **Found by** an independent tester (a model instance).
- **Symptom.** Runs of 12 hours on every second day totalled 0 m3, with reported gaps. Release 0.4.0 was right.
- **Cause.** An idle day has no reset, and the rule needed resets on three consecutive days.
- **Fix.** In part: any three of the five days around the reset suffice.
- **Test.** The case `counter-daily-reset-with-idle-days` in `crates/exhibit/tests/cases`.
- **Remains.** Runs with fewer resets around them are reported gaps, such as the first and last of an alternating series (case `totals4-4`). They have the
  readings of one or two dropouts with a stepped return, which would add the whole register.
