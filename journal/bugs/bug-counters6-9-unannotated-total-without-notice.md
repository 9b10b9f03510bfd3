# A counter's corrected total without annotations had no notice

- **Found by** an independent tester (a model instance).
- **Symptom.** An exhibit of 0.4.0 has 50,000 m3 without annotations, where the present rules give 0. `verify` exits with 0 and has no notice. The claimed total is right.
- **Cause.** `list_figures` in `total_changes.rs` omits that figure for a counter, so that an exhibit whose annotations correct the glitch stands.
- **Fix.** Both verifiers print a notice, and still exit with 0.
- **Test.** `counter-excluded-jump-version-4` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** None.
