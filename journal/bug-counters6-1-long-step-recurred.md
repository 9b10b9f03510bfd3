# A counter's return across a silence added the whole register

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** One reading of 0, three silent days and a register at 81,000 totalled 99,000 m3 for 18,000, at full coverage. So did an unstated exchange in a silence.
- **Cause.** A rise recurred if another had half its rate. A silence dilutes the rate, so any volume passed if the silence was long enough.
- **Fix.** A long step never counts by recurrence, and one from an unstated 0 is always a gap.
- **Test.** `counter-zero-before-two-silent-days` and `counter-higher-register-after-silence` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** A silence with much flow is a reported gap again on a low register. In 1,000 random histories with silences, and moduli from 4,096 up or none, the counted share fell from 0.879 to 0.857 with all `counters6` fixes.
