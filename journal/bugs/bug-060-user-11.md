# An id without its leading zeros became a second sensor

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** A spreadsheet saved `0100` as `100`, and `add` gave the site a second, silent device.
- **Cause.** The check for similar ids compared only letter case and lookalike characters.
- **Fix.** A new numeric id is refused if an existing one is the same number.
- **Test.** `id_without_its_leading_zeros_is_refused`.
- **Cost.** `7` cannot be added beside `007`.
