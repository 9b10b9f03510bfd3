# An earlier exhibit whose total a corrected rule changes was accepted

- **Found by** an independent tester (a model instance).
- **Symptom.** Exit code 0 with a notice, so a maker gained by choosing an older version.
- **Cause.** Only changes by newer records were objections.
- **Fix.** Both verifiers derive the rows and totals of versions 2 and 4 under the present rules too, and exit 3 if they differ.
- **Test.** The cases `*-version-4` and `v2.zip` in `crates/exhibit/tests/cases`.
- **Cost.** Such an exhibit must be made again.
