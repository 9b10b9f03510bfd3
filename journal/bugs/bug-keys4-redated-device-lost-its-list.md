# keys4: a device that `publish` dated again was missing from its site's total

**Found by** an independent tester (a model instance), in the first fix of [J27](bug-known-J27-queued-device-blanked-total.md).

**How it showed.** Stations and a parallel meter were added together. An accepted total was 213.8 m3 instead of 1,687.8, at full coverage.

**Cause.** `publish` signed a second definition, while the new stations' bundles held the first. The cell attested the first, and the second was skipped with its device list.

**Fix.** A device that is queued with stations keeps its definition. Any other takes the definition that its cell has, and still gets its device list.

**Test.** `device_that_is_queued_with_stations_keeps_its_definition` and `queued_device_gets_its_device_list_if_the_stations_hold_an_earlier_definition` in `crates/pastnet/tests/outbox.rs`.
