# One high and one low reading added volume to a counter

- **Found by** an independent tester (a model instance).
- **Symptom.** An idle register that read 81,000, 85,000, 77,000 and 81,000 totalled 8,000 m3, and the exhibit was accepted.
- **Cause.** A fall undid a rise only if it ended near an earlier level, and never if it ended at 0. The return was doubtful only if it reached the
  fall's start, which was the glitch.
- **Fix.** A fall below all earlier levels undoes a rise if the register returns to under the rise's middle. A return to any level of the previous
  window is doubtful.
- **Test.** The cases `counter-idle-high-low`, `counter-steady-high-low`, `counter-high-zero` and `counter-maximum-low` in `crates/exhibit/tests/cases`.
- **Cost.** The three steps are reported gaps. So is a real run before a dropout whose stepped return pauses at the run's first value.
