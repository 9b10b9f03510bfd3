# A valid rollover was taken for a dropout

- **Found by** an independent tester (a model instance).
- **Symptom.** No total instead of 108,000 gal.
- **Cause.** The dropout filter ignored the modulus.
- **Fix.** A rollover that is followed by a rise under half the modulus is no dropout.
- **Test.** The case `counter-fast-rollovers` in `crates/exhibit/tests/cases`.
- **Cost.** None.
