# Both verifiers accepted a forged totals.csv

- **Found by** an independent tester (a model instance).
- **Symptom.** An exhibit without totals was accepted with an added `totals.csv`, and `verify` said that the evidence supports any totals.
- **Cause.** The file was read only if the header had totals.
- **Fix.** Its presence rejects such an exhibit.
- **Test.** The cases `added-*totals*`.
- **Cost.** None.
