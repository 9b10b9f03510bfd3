# A report with an earlier template concealed annotations

- **Found by** an independent tester (a model instance).
- **Symptom.** `verify` accepted a version 5 exhibit whose report, rendered with the template of version 3, gave an offset total as that of the readings alone.
- **Cause.** Every released template was accepted for every exhibit version.
- **Fix.** Each hash has its exhibit version, and an earlier template rejects the exhibit. Two hashes of version 4 that no release had are gone; their reports did not name void records.
- **Test.** `template_of_an_earlier_version_is_rejected`.
- **Cost.** None.
