# An offset of a counter counted as water

- **Found by** an independent tester (a model instance).
- **Symptom.** 5,030 m3 instead of 30.
- **Cause.** Differences were taken across an offset's start and end.
- **Fix.** Those separate the readings, as a meter change without values does.
- **Test.** The case `counter-offset` in `crates/exhibit/tests/cases`.
- **Cost.** The interval across each end is a gap.
