# A rename lost the records that only a former device had

- **Found by** an independent tester (a model instance).
- **Symptom.** A site's exclusion no longer applied after its only holder was corrected away and the site was renamed.
- **Cause.** The first fix of clients7-5 did not find a former device under the site's new name.
- **Fix.** The correction that removes the only holder is refused (clients7-5).
- **Test.** `correction_is_refused_if_the_remaining_device_lacks_an_ended_record` in `crates/deployment/tests/series.rs`.
