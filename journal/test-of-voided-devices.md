# What a revocation can still hide, as an opposing expert finds it

Each experiment ran on real processes with two parallel meters, and compared the site's total before the revocation with the total and the voided volume after it.

| Experiment | Result |
|---|---|
| The voided meter is in another cell | Right: 449.703880 = 51.788180 + 397.915700 m3, in both verifiers |
| The site is renamed before the revocation, and again after it | Right: 794.054620 = 51.778980 + 742.275640 m3 |
| A rating derives the discharge | Right: 1588.109240 = 103.577640 + 1484.531600 m3 |
| From an archive | The volume is stated until the last checkpoint before the revocation. Later times are a known issue |
| The voided meter is the site's only one | The site is unknown. A known issue |
| The amendment that moved a meter to the site is voided | **The total fell from 794 to 52 m3. No output named the meter, and both verifiers accepted the exhibit.** Fixed |
| A counter's ledger with jitter | It prints what the register read. It had no test |
| A range in the future | The short report said that the device is complete until 2098, because that test had moved to the details. Fixed |

## Voided amendments

Only definitions and series records were named. An amendment can also move a device or change its unit, so every void amendment of a site's devices is now named, whatever its date: a thief chooses that.
A volume would need a registry that restores the amendment. The device's readings are not lost, and an exhibit of its other site has them, so the report states none.

## A maker who withholds a voided device's evidence

| Option | Result |
|---|---|
| Exit with 0 and `not stated` | The maker chooses whether the other side learns the volume |
| Exit with 3 for every `not stated` | A stolen key lists an id that nothing defines, and blocks the site's exhibits for good |
| Exit with 3 where the maker can supply the evidence | Chosen. The root key's cancellation proves that a definition exists, and a definition in a cell with members has pages |

A void list has no cancellation, so its definition can still be left out. A record page for each such id would prove which records cover it, but an archive has none for a void device.

## Reports of earlier versions in Python

Exit code 0 means that the report is checked, and a maker chooses the version. The Python verifier therefore exits with 3 below version 6, as it does for an unknown template.
`--skip-old-report` accepts the rows and totals alone, and `pastnet-verify` accepts those exhibits as before.
