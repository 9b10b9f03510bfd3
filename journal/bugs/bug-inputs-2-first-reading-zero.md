# A first reading of 0 counted the whole register

- **Found by** an independent tester (a model instance).
- **Symptom.** 81,030 m3 instead of 20.
- **Cause.** Every rise counted.
- **Fix.** See `bug-known-J3-counter-glitches.md`.
- **Test.** The case `counter-first-zero` in `crates/exhibit/tests/cases`.
- **Cost.** None.
