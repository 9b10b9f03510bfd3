# A record with a future date silently overrode a later rating or amendment

- **Found by** reading, from the known issue of dates in the future.
- **Symptom.** In unit tests, a rating with the start of a future one was accepted, although the future one wins the tie. So was an amendment of a field that a future one sets.
- **Cause.** Records apply in the order of their stored times, and a stored time is never before the issue time.
- **Fix.** Both changes are refused. The message names the future record and the remedy: `withdraw` for a rating or shift, and `key revoke` for an amendment.
- **Rejected.** Ignoring the date changes the answers of stored data. Dating the new record after the future one postpones an amendment, and passes the date on to every later change.
- **Tests.** `rating_that_would_lose_its_tie_with_a_future_one_is_refused` and `amendment_that_a_future_one_would_override_is_refused` in `crates/deployment/tests/series.rs`.
  Both failed without the fix.
- **Cost.** A field that the root key has amended with a future date cannot be amended until then; `replace-sensor` gives a device that can.
- **Open.** A future delivery limit replaces every later one once its date comes. Only the root key signs those, so nothing can void it, and a refusal would block the limit until then.
