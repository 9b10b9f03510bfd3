# A report listed a shift as in force that its total did not use

- **Found by** an independent tester of 0.6.0 (a model instance). A shift for one day of 2022 had ended the standing one. The report of 2027 omitted it, and totalled 80 m3 instead of 120.
- **Cause.** The report, the details and the rule for confirmations took a record's own range for its effect. Only the rows and the signing checks knew that a record ends another.
- **Fix.** `pastnet_rows::succession` says which record ends which, and which times a record concerns. The report, the details, confirmations, `/voided`, the signing checks and the preview of a revocation use it. The state of an ended record names its successor.
  An exhibit of version 5 or 6 with the false line gets exit code 3, since its maker can still choose those versions.
- **Cost.** Quadratic in a site's ratings and shifts, once for each sensor of an exhibit. Not measured.
- **Tests.** The cases `ended-shift-*`, `ending-shift-*` and `v6-ended-shift.zip`, which release 0.6.0 made. `ended-records-*` compare the rule with the rows' evaluator on 40 seeded histories, and run in both verifiers.
