# A device missed a rating that awaited its attestation

Found by an independent tester (a model instance).

**How it showed.** `add` ran seconds after another machine's `rating add`. Two flumes totalled 5 m3 instead of 10.

**Cause.** Only attested records were copied.

**Fix.** Records and withdrawals count from when they are known, and [each publication is checked
afterwards](bug-exhibits-18-device-lacked-rating.md).

**Tests.** `device_gets_an_entry_that_awaits_its_attestation` in `crates/deployment/tests/series.rs`.

**Cost.** None.
