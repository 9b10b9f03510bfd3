# A rating could not be withdrawn after a correction

Found by an independent tester (a model instance).

**How it showed.** After `--correct-past` moved a device to a site, `withdraw` of the site's rating failed with "only the root key may withdraw".

**Cause.** The root key signed the device's copy, and `withdraw` used only the operator key.

**Fix.** The operator key signs such copies, and `withdraw` loads the root key if that has signed a record of the entry.

**Tests.** `corrections_keep_a_rating_or_are_refused` in `crates/pastnet/tests/ratings.rs`.

**Cost.** None.
