# `records ID` renews an exhibit that needs no renewal

- **Found by** an independent tester (a model instance), in the fix of J18c.
- **Symptom.** After the replacement of a station that signed nothing of an exhibit, the file has version 2, for which the verifier of 0.4.0 exits with 4.
- **Cause.** The list of exhibits does not name their signers, so `list_exposed_ranges` takes any exposed station of the cell.
- **Open.** No fix was tried. The fix of J18c stays, because without it the present verifier refuses genuine exhibits.
- **Test.** The expected failure readers6-2.
