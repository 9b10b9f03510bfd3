# Sensors refused the receipts of a relay that had been off for hours (fixed)

**Found by** an independent tester (a model instance), on real processes. No release had the bug.

**Symptom.** A relay outside the cell was off for three hours and returned during a backhaul outage. Its sensors took 614 of 780 samples, and none once their buffers were at the limit.
A member whose clock was three hours behind had the same effect.

**Cause.** [The hourly expiry of custody keys](bug-sensors6-2-retired-relay-forges-receipts.md). An ack through any relay expired the keys of all, and a relay cannot renew them without a backhaul.
A member derived the key from its own clock.

**Fix.** The expiry is undone, so no clock affects a custody key. The hourly renewal had also cured a fetch that only a captured member answered. A relay now repeats its request, to the members in turn,
until it has the keys of `k + 1`.

**Tests.** `custody_keys_are_valid_after_the_relay_was_off_for_a_night` and `relay_requests_custody_keys_until_k_plus_1_members_have_answered`.

**Cost.** A retired relay's keys are valid again until their members are replaced.
