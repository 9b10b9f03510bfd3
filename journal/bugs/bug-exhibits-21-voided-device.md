# exhibits-21: a site had no totals after a thief's device was voided

**Found by** an independent tester (a model instance).

**How it showed.** `total` and `exhibit --site` failed with "the exhibit leaves out device 1", for good.

**Cause.** An honest device list named the voided sensor, and a listed sensor without a definition looks like one that the exhibit's maker has left out.

**Fix.** `key revoke` signs a `null` definition with the root key for each such id. That cancels the device, and an exhibit discloses the entry. The void
definition itself would prove nothing: a maker could sign one with a revoked key for an honest device's number, and omit the genuine one.

**Tests.** `site_has_exhibits_after_a_listed_device_is_voided` in `crates/pastnet/tests/revocation.rs`; the exhibit cases `cancelled-device` and
`withheld-cancellation`, for both verifiers.

**Cost.** One record for each such device. For a key that an earlier release revoked, repeat `key revoke`.
