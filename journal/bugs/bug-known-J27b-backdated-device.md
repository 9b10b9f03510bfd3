# J27b: a thief's backdated device takes a site's past coverage to 0

[Confirmations](confirmations.md) have fixed it, with a variant of the last design below.

- **Found by** an independent tester (a model instance).
- **Symptom.** A stolen operator key defines a silent parallel meter with the installation time 0. Past totals keep their value, at coverage 0, until `key revoke` voids it.
- **Cause.** The signer chooses the installation time.

These designs were rejected on paper, and none was built:

| Design | Fault |
|---|---|
| A device counts from its attestation | Definitions of earlier releases are attested at the upgrade, so a parallel meter that was silent before it drops out at full coverage |
| A marked definition, or one after a root-signed date, counts from its attestation | `recover-cell` can lose an attestation. The next one moves the start by years, with the same wrong total |
| A later record states when the device's service starts | A thief signs one for a silent parallel meter, which then drops out at full coverage |
| Stations refuse, or do not attest, an old installation time | Catch-up, `restore` and the upgrade bring genuine old definitions. An unattested one must count, or a genuine meter drops out |

Each trades a reported gap for a possible wrong total. A safe fix needs the root key to sign the start of service. It would also take nothing from a thief, who can exclude any past range with an annotation.

## With attestations of two rounds

An attestation proves that a definition existed before its time, never that it did not exist earlier. Only the root key can state that. The smallest design that I found has three parts, and was not built:

1. `init` and `migrate` sign a marker: every definition in force is attested now. Releases before 0.5.0 attested none, so a date alone cannot tell an upgraded meter from a thief's.
2. A device whose first attestation follows the marker is described as installed at that time. About 60 uses of `installed_at_ms` then follow from one rule in each verifier.
3. After the marker, a device without an attestation does not count. It has no keys. Otherwise a thief adds a contradicted number to the record, which the cell then never attests.

It fails in a recovered cell. A recovery can lose a genuine definition, which `restore` brings back later with a void attestation. It must keep its installation time, and a thief's looks the same.
So either the rule is off in that cell, which the thief then chooses, or `restore` needs the root key to list the definitions that it brings back. The second is the complete fix.
