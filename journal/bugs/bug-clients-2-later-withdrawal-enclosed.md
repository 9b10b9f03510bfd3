# A maker enclosed one later withdrawal and left out the declaration beside it

- **Found by** an independent tester (a model instance).
- **Symptom.** Tainted readings were accepted as verified, without any key.
- **Cause.** See `bug-exhibits-16-unpublished-withdrawal.md`.
- **Fix.** The same: a summary that names the withdrawal also names the other declaration, which must then be enclosed.
- **Test.** The cases `unlisted-withdrawal-*` in `crates/exhibit/tests/cases`.
- **Cost.** None.
