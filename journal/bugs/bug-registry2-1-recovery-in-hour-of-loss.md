# A recovery in the hour of the loss voided that hour's seals

An independent tester (a model instance) found it: with an outdated archive and the correct `--last-running`, `recover-cell` exited 0, and `restore` of the complete archive then returned 4 of 8 verified readings.

- **Cause:** a recovery retires the keys from the present key period at the latest, and nobody could list that period's roots.
- **Fix:** `recover-cell` refuses in that state, and names the minutes until the period ends.
- **Test:** `old_signatures_retire_no_key_without_the_last_running_time`. One of its rows expected the loss, and now expects the refusal.
- **Cost:** such a recovery waits for up to an hour.
- **Unchanged:** if the sources end in the hour just before `--last-running`, they count as current, and later seals that they lack become invalid.
