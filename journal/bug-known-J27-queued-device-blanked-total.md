# J27: a queued device blanked its site's past total

**Found by** an independent tester (a model instance).

**How it showed.** `add --offline` with a slow clock, and then `publish`, turned a total at full coverage into none.

**Cause.** The device counted as installed, and silent, from the time at which it was queued.

**Fix.** `publish` dates a queued device that joins a site from the time that the stations confirm, unless a station already holds its definition.

**Not fixed.** A thief can sign any installation time. The total is then blank, not wrong, until `key revoke` voids the device. Counting a device from its attestation
instead would make totals wrong: definitions of earlier releases are attested at the upgrade, so a parallel meter that was silent before it would drop out at full coverage.
A fix needs a root-signed list of those definitions.

**Test.** `queued_device_of_a_site_is_installed_from_its_publication` in `crates/pastnet/tests/revocation.rs`.

**Cost.** If only an unreachable station holds the first definition, the two contradict each other. The attested one applies, or `publish` gives the device a new number.
