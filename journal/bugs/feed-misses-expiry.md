# The feed never reported that a reading had expired

- **Found by** an independent tester (a model instance).
- **Symptom.** A dead sensor's last readings stayed `pending` in a complete copy, while `query` had `unverifiable,expired`.
- **Cause.** Only the follower logged an expiry, and only of an open range. A dead sensor's range is released after 10 minutes.
- **Fix.** The feed computes it. The timestamps that expire between the cursor's as-of time and the present one are a changed range wherever a gap has an uncertified reading. That needs no state, so it holds across restarts and gateways.
- **Test.** `an_expiry_in_a_released_range_is_a_change`, and `gateway/feed_misses_expiry.py`.
- **Cost.** One more comparison for each selected sensor in a request.
- **Rejected.** Keeping the time of expiry in the follower, which a restart forgets.
