# A counter's return across a silence added the whole register

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** One reading of 0, three silent days and a register at 81,000 totalled 99,000 m3 for 18,000, at full coverage. So did an unstated exchange in a silence.
- **Cause.** A rise recurred if another had half its rate. A silence dilutes the rate, so any volume passed if the silence was long enough.
- **Fix.** Each day of a long step may have at most the volume of the other run's day. A long step from an unstated 0 is always a gap.
- **Test.** `counter-zero-before-two-silent-days` and `counter-higher-register-after-silence` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** With all `counters6` fixes, the property tests have no excess, as before. Their counted share fell from 0.9976 to 0.9943 without glitches, and rose from 0.7049 to 0.7082 with them.
- **Remains.** A jump in a silence counts if the pump's daily volume can explain it.
- **Rejected.** Letting no long step recur took the share without glitches under the test's limit of 0.99.
