# A counter's lone run in the day after a long silence is a gap (open)

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** Four rises of 400 m3 on a register at 81,000, 10 hours after a silence of 80 hours, total 0 with a reported gap. After a silence of 60 hours, the rises from 17 hours on to the end of that day do too.
- **Cause.** The reading before the silence is outside the reach of the run. Within the reach, the run has the readings of a return from a dropout that began in the silence.
- **Not fixed.** Counting it would count that return. Only the reading before the silence separates the two. No margin of fixed length has it for every silence, and without a
  fixed margin a total depends on its range.
- **Test.** `counters6-5` in `tests/known_bugs`.
