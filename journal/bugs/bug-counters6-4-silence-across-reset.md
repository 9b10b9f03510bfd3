# Four lost readings at a daily reset erased the runs of two days

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** 2,400 m3 instead of 3,600.
- **Cause.** A reset in a silence of over two holds did not count among the three that make a reset daily.
- **Fix.** One of the three may lie in a silence of up to 12 hours.
- **Test.** `counter-silence-across-daily-reset` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** Two dropouts at one time of day, and a third in such a silence, pass as daily resets. Not measured.
