# `totals` ignored `attribute`, `bbox` and `cell`

- **Found by** an independent tester (a model instance).
- **Symptom.** It returned every named site, with status 200.
- **Cause.** It never read the selected sensors. `exhibit` likewise took all devices of each named site.
- **Fix.** Both drop a site that has no selected device, and answer 400 for one that has only some, whose total would be ambiguous.
- **Test.** `totals_apply_every_condition_to_whole_sites` in `crates/pastnet/tests/gateway/selection.rs`.
- **Cost.** None.
