# A leak made a pump's runs implausible

- **Found by** an independent tester (a model instance).
- **Symptom.** 3,699 m3 instead of 8,099, with reported gaps. Release 0.4.0 was right.
- **Cause.** The median of the neighbouring rises was the leak.
- **Fix.** Slower rises no longer count against a step; see `bug-totals2-2-stepped-return.md`. A first fix, under which two comparable rises sufficed,
  gave 24,433 m3 instead of 119 for a dropout of 30 hours that returned in three readings, and was undone.
- **Test.** The case `counter-leak` in `crates/exhibit/tests/cases`, and the random histories with a leak.
- **Cost.** None.
