# A fall of one last digit dropped the next pump run

- **Found by** an independent tester (a model instance).
- **Symptom.** 50 m3 instead of 250, with reported gaps. Release 0.4.0 had the sum, but spread each run over the day before it.
- **Cause.** Any bridged fall was a counterpart, however small, so the previous run alone could not support the step.
- **Fix.** After a small fall the register stands still until it passes its earlier value, so the run keeps its time. See also
  `bug-totals2-2-stepped-return.md`. A first fix, which exempted small falls under the earlier rule, let glitches in and was undone.
- **Test.** The case `counter-backflow` in `crates/exhibit/tests/cases`, and the random histories with backflow and jitter.
- **Cost.** Backflow of over half of the last step makes that step a reported gap.
