# Conflicts between the brief and the documents

An independent tester (a model instance) listed 32 places where a document promised less than the brief, or contradicted another. This is what became of each.

| Id | Conflict | Result |
|---|---|---|
| C1, C14 | `verified` is not always final | Bugs: J10, J18, J31, J32 and L23, each with its own file or line in the known issues |
| C2 | A reading that is dated before the compromise but arrives after it is `unverifiable` | No conflict: it never verifies, and `tainted` would claim more than is known |
| C3 | The taint deadline starts at the acknowledgement | Inherent: without a quorum, readers say `pending`, and the command fails |
| C4 | The thief of a stopped sensor can date readings back to its death | Inherent: a sensor without power erases no key, and its own backlog looks the same |
| C5 | Over `k` captured stations can verify both sides of a fork | Beyond the fault budget |
| C6 | `unverifiable` can become `verified`; a reason depends on the range | The first claims nothing false. The second is J34 |
| C7, C8, C17, C18 | Hostile stations stall a cell, or make it grow | Bugs: J1, J2, J8, J21 and J22 |
| C9 to C11 | LoRa's capacity, the sensor's memory, rotation within one cell | Design limits, stated with their figures. Not changed |
| C12 | Taint in 5 s or 5.6 s | The second includes the polling, and now says so |
| C13 | The age of the gateway's proof | `api.md` now names the lease |
| C15 | The README's ordering was weaker | Corrected |
| C16 | Lost disks on top of captures | No conflict: a disk counts as a capture only for data that no peer can restore |
| C19, C21 | Witnesses under 8 bytes | Only release 0.1.0 made such deployments; the protocol's page now says so |
| C20, C22, C23, C26 to C28, C30, C31 | Statements that disagreed | Corrected to what the code does |
| C24 | The gateway's `received_at` | J33 |
| C25, C29 | Old exhibits; the buffer's 20 or 21 minutes | No conflict: exit code 3 names a corrected rule, and 20 is within 21 |
| C32 | The README showed a result of 0.3.0 that 0.4.0 did not repeat | Removed. So is the claim for seeds up to 99,999, which were not run on the present code |
