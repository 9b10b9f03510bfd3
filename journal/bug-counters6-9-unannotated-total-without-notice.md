# A counter's corrected total without annotations has no notice (open)

- **Found by** an independent tester (a model instance).
- **Symptom.** An exhibit of 0.4.0 has 50,000 m3 without annotations, where the present rules give 0. `verify` exits with 0 and has no notice. The claimed total is right.
- **Cause.** `list_figures` in `total_changes.rs` omits that figure for a counter, so that an exhibit whose annotations correct the glitch stands.
- **Not fixed.** No attempt was made. The fix is a notice in both verifiers that does not change the exit code.
- **Test.** `counters6-9` in `tests/known_bugs`.
