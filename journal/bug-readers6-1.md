# The gateway judges the copies of a seal separately

- **Found by** an independent tester (a model instance), after the fix of J20b.
- **Symptom.** With four stations declared, `/api/v1/totals` gave 166 m3 and `total` 251, in 3 of 4 runs. A restart of the gateway corrects it.
- **Cause,** from reading. Only the reader's `EvidencePool` merges the signatures of a seal's copies. The follower's pool does not.
- **Open.** No fix was tried.
- **Test.** The expected failure readers6-1.
