# J27: a queued device blanked its site's past total (open)

**Found by** an independent tester (a model instance).

**How it showed.** `add --offline` with a slow clock, and then `publish`, turned a total at full coverage into none.

**Cause.** The device counted as installed, and silent, from the time at which it was queued.

**Attempt.** `publish` dated a queued device that joins a site from the time that the stations confirm, unless a station already holds its definition.

**Not fixed.** A thief can sign any installation time. The total is then blank, not wrong, until `key revoke` voids the device. Counting a device from its attestation
instead would make totals wrong: definitions of earlier releases are attested at the upgrade, so a parallel meter that was silent before it would drop out at full coverage.
A fix needs a root-signed list of those definitions.

**Undone.** Another independent tester (a model instance) added stations and a parallel meter together. The new stations' bundles held the first definition, and
`publish` could not ask them. The cell attested that one, so the second was skipped with its device list: an accepted total of 213.8 m3 instead of 1,687.8 at full
coverage. Any station that does not answer may hold the first definition, and a reported gap is the lesser fault. A fix must keep the definition, and
correct its time with a later record.

**Now.** In both cases the total keeps its value, and its coverage is 0. Three further designs were rejected on paper, and none was built:

| Design | Fault |
|---|---|
| `publish` gives the device a new number and time | If a bundle or a copied directory holds the first definition, a silent namesake stays at the site, and `sensor --export` can choose it |
| A later record states when the device's service starts | A thief signs one for a silent parallel meter, which then drops out at full coverage |
| A marked definition, or one after a root-signed date, counts from its attestation | `recover-cell` can lose an attestation. The next one moves the start by years, with the same wrong total |

Each trades a reported gap for a possible wrong total. A safe fix needs the root key to sign the start of service. Closing J27b would also take nothing from a thief, who can exclude any past range with an annotation.
