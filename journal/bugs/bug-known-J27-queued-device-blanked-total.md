# J27: a queued device took its site's past coverage

[Unsigned rows](queued-rows.md) have replaced this fix and its tests.

- **Found by** an independent tester (a model instance).
- **Symptom.** `add --offline` with a slow clock, and then `publish`, turned a total at full coverage into one at coverage 0.
- **Cause.** The device counted as installed, and silent, from the time at which it was queued. It has no keys before its cell attests it.
- **Fix.** The check of the outbox dates a device that joins a site from the present, under its number, if its definition is over a minute old and no station has it.
  A [first attempt](bug-keys4-redated-device-lost-its-list.md) lost the device list when the earlier definition won. Two rules prevent that:
  - Nothing is dated again while stations are queued, because their bundles hold the definition.
  - If the cell has a definition that differs only in its installation time, the queued change takes that one and signs the device list.
- **Tests.** `queued_device_joins_its_site_at_its_publication` and `queued_device_gets_its_device_list_if_the_stations_hold_an_earlier_definition` in
  `crates/pastnet/tests/outbox.rs` failed without the fix. The case is `tests/checks/known-bugs.sh --fixed J27`.
- **Cost.** If both definitions reach the cell before it attests one, `publish` [fails once](bug-records8-2-redated-device-contradicts-itself.md), and the next run gives the device a new number.
- **Open.** A device that is queued while stations are keeps its time, so the gap is reported (the case J27c). A new number would leave a silent namesake at the site once a bundle
  spreads the first definition. [A thief's backdated device](bug-known-J27b-backdated-device.md) is open too.
