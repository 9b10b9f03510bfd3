# A queued change of a revoked key blocked a replacement

**Found by** an independent tester (a model instance).

**Symptom.** `publish` failed for ever with "no quorum", and `replace-station` revoked a station and could not finish.

**Cause.** Stations refuse a void record, and nothing removed it from the outbox.

**Fix.** The check of the outbox discards void records. The command then exits with 1 and names them, before it signs anything, and the next run works.

**Tests.** `change_of_a_revoked_key_is_discarded`.

**Cost.** None.
