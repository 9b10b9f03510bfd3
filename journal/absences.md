# A site's exhibit skips a device's absence

**Problem.** A sensor has one range in an exhibit, so a device that left a site and returned disclosed everything that it had measured in between.

| Option | Why not, or why |
|---|---|
| Several ranges for one sensor | Findings, requirements, renewals and the report all take a sensor to have one range |
| Pages without excerpts for that time | A summary lists the unsealed readings in the clear |
| **The header lists the absences, and the pages skip them** | Only the tiling, the gaps and the report change. Totals never used those readings, and the cases compare them with the whole exhibit's |

**What I missed at first.** The log's proof attaches the leaf of every logged seal that overlaps a range and is not in the evidence, which would have disclosed the same readings again.
It now uses the range without its absences, in the exporter and in both verifiers.

**Tests.** The cases `absence-*` and `policy-absence`, and `crates/pastnet/tests/moved_device.rs`.
