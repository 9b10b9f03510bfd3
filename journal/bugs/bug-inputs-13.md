# An S3 prefix with an accent, `~` or `#` named another prefix

- **Found by** an independent tester (a model instance).
- **Symptom.** An archive that another client had uploaded under `río-grande` had "no registry".
- **Cause.** `PrefixStore` got a string, which `Path::from` percent-encodes.
- **Fix.** The prefix is literal. Releases up to 0.4.0 wrote under the encoded form, so that form is used if only it has objects.
- **Test.** `a_prefix_is_literal_unless_only_its_encoded_form_has_objects` in `crates/archive/src/store.rs`. The case passed on real processes.
- **Cost.** Up to two listings at the first request, only for such a prefix.
