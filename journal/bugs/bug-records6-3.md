# An operator could not withdraw its own rating

- **Found by** an independent tester (a model instance), in a fix of this release.
- **Symptom.** After a root rating with an earlier start and `replace-sensor`, `withdraw` said that only the root key may supersede.
- **Cause.** The withdrawal copies the rating that applies again to the new device. The fix of totals-6 allowed only a copy of the latest tied rating,
  and the withdrawal was not yet attested.
- **Fix.** Only a later tied rating of the root key prevents the copy.
- **Test.** `operator_withdraws_its_tied_rating_within_a_later_one_of_the_root_key` in `crates/deployment/tests/series.rs`. The case passed on real
  processes.
- **Cost.** An operator key can bring back an operator's replaced rating on a later device, as it could by a withdrawal.
