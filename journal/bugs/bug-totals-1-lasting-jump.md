# A counter's jump counted if it lasted over a day

- **Found by** an independent tester (a model instance).
- **Symptom.** An idle register that was 900 m3 too high for 30 hours totalled 900 m3.
- **Cause.** Only a fall within a day refuted a rise.
- **Fix.** In part: under the invariant of `bug-last4-2-glitch-beside-silence.md`, a fall within three days does.
- **Test.** The case `counter-jump-of-thirty-hours` in `crates/exhibit/tests/cases`. `counter-jump-of-few-intervals` now counts its 120 m3 instead of 40.
- **Cost.** A real run is a gap if a later glitch, within three days, shows a value from just before that run.
- **Remains.** Take 81,000 and then 81,900 for 90 hours. In one history the register then returns to 81,000, and in the other it stays, because a pump
  delivered 900 m3. Within any fixed margin, a long enough glitch makes the two equal, and an exhibit of that hour has only the margin. So the rule either
  counts the glitch or loses every single batch. The fall is reported. The case `totals-1` now has 90 hours.
