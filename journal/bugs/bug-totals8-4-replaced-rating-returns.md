# After the ratings A, B and A, a correction restores B (open)

- **Found by** an independent tester (a model instance).
- **Symptom.** Two devices have A and B with one start. One is corrected away, A is added again with the same reason, and the device is corrected back.
  B then applies on both.
- **Cause.** `is_copy` in `SiteSeries::with_amendments` takes the second A for a late copy, since the returned device has the first A.
- **Why it is open.** A record does not say whether it is a copy. A late copy of A, which must lose to B, also comes after B, so ordering by time alone
  would exchange one wrong rating for another. No change was tried.
- **Workaround.** Add A with another reason.
- **Test.** Case `totals8-4`, an expected failure.
