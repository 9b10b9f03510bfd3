# totals-6: an operator key superseded the root key's rating on a later device

**Found by** an independent tester (a model instance).

**How it showed.** After `replace-sensor`, a stolen operator key signed a rating for only the new device, and the total was 100 times too high.

**Cause.** A cell protected a root-signed rating only for the sensors that its record names. A joining device gets an operator-signed copy.

**Fix.** The protection covers all of the site's devices in the cell. The only operator's rating that it admits is the copy of one that applies to the protected device, so not one that has lost a tie there.

**Test.** `rating_of_the_root_key_is_protected_on_a_device_that_joined_later` in `crates/deployment/tests/series.rs`. It failed without the fix.

**Cost.** A retired device's root-signed rating without an end makes its successor's ratings need the root key. That is the documented rule for a site, and `rating add` already refused.
A cell cannot protect a rating that only another cell holds. The devices then have different ratings, and [no total is computed](bug-totals-5-device-lacked-shift.md).
