# `audit --log` called timely seals late

- **Found by** a review of the public log.
- **Symptom.** "Late seal" for an older archive that was logged between two audits, although `verify --policy` accepted it.
- **Cause.** The audit counted the delay from the reading, and the verifier from the later of that and the policy's `log-start`.
- **Fix.** The audit reports no seal until the delay has passed since `log-start`.
- **Test.** `the_delay_of_older_seals_counts_from_the_start_of_the_policy`, and the case `log/audit_reports_timely_seals_as_late.py`.
