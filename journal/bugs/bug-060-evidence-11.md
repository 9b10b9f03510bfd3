# An exhibit had another site's annotations

- **Found by** an independent tester of 0.6.0 (a model instance). A device had moved there, and `registry.txt` had a flag of 20 days later with its reason.
- **Cause.** A verifier could not tell the site of a withheld entry, so every record under a device's homes had to be disclosed.
- **Fix.** [A site digest](../disclosure-check.md) in new records. An older one cannot be withheld, so the export is refused without `--disclose`.
- **Tests.** The cases `other-site-record-is-withheld`, `own-site-*-is-withheld` and `withdrawal-names-another-site`, and the marker tests.
