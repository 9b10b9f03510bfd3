# A queued device revived a withdrawn rating

Found by an independent tester (a model instance).

**How it showed.** `add --offline` on a machine with an old registry copied a withdrawn rating, and the total was 90,132 m3 instead of 901 m3.

**Cause.** `publish` sent the copies as they were queued.

**Fix.** The check of the outbox derives a joining device's copies again from the published records. A copy can still cross a withdrawal, and earlier
releases have stored such copies. An entry that is in force on one device and withdrawn on another is therefore never copied: the command fails, names
the record, and asks to withdraw it or add it again. Withdrawing it automatically was rejected, because a partly published second addition looks the
same.

**Tests.** `copy_of_a_withdrawn_entry_is_reported_and_does_not_spread` in `crates/deployment/tests/series.rs`.

**Cost.** No device can join the site until the operator has decided. No format or protocol changes.
