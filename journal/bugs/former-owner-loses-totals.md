# A former owner's token lost the totals of its own time once the meter was replaced

- **Found by** an independent tester (a model instance).
- **Symptom.** Every range got status 403.
- **Cause.** The new device's first description applies from time 0, so the site seemed to have rows of the new owner at all times.
- **Fix.** The check ignores the time before a device's installation. A total still fails if the device has a reading in that time that the token does not cover.
- **Test.** `gateway/former_owner_loses_totals.py`.
- **Cost.** None.
