# An overruled rating with a future date blocked the root key's rating

- **Found by** an independent tester (a model instance), as a lead.
- **Symptom.** The root key's new rating was refused because an operator's rating with the same start "would apply instead", although the root key's earlier rating overruled that one.
- **Cause.** The check for competing records that are dated in the future included those that their cell does not attest.
- **Fix.** It skips the records of `is_rating_overruled`.
- **Test.** `overruled_future_rating_does_not_block_the_root_key` in `crates/deployment/tests/series.rs` failed without the fix. There is no case on real processes.
- **Cost.** None.
