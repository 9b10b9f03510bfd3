# The root key confirms definitions

**Problem.** Three bugs had one cause: the registry is a set, and nothing in it said which definitions were the deployment's own at some moment.

| Bug | What was missing |
|---|---|
| [A backdated silent device](bugs/bug-known-J27b-backdated-device.md), or an interrupted `add`, took a site's past coverage | An attestation proves that a definition existed by some time, never that it did not exist before |
| A bundle spread a second definition of a cell, and displaced one that had readings | Either order of issue times loses one of the two |
| An exhibit could leave out the cell of a voided device | A verifier could not tell that from a cell that a thief had invented |

**Design.** One root-signed kind, `confirmation`, names definitions.

- A complete one, from `init` or `migrate`, names every sensor whose first attestation could be later than its keys. All others start their service at their first attestation.
  A recovery can lose attestations, so it suspends that rule for later attestations in its cell, until the next `migrate`.
- Summaries that name a complete one also name every `cells` record. An exhibit then proves that a cell does not exist.
- `add` signs the confirmation of its stations at once, and keeps it in the outbox, outside the registry and the bundles. `publish` writes the definitions to a quorum, reads the first cell again,
  and releases the confirmation only if it finds no other definition. At most one of two machines does, and `publish` needs no root key.

| Option | Why not |
|---|---|
| Describe a device as installed at its attestation | Exhibits, the replica and the archive read a sensor from its installation on. The attested time is some seconds ahead, so they would omit its first readings |
| Start at the first verified reading | An exhibit of a period in which a meter is silent has no such reading |
| Reserve the ids before any bundle exists | `add --offline` would have to queue stations unsigned, and `publish` would need the root and authority keys |
| Let the operator key confirm a cell | A thief could then choose whose signatures count |

**Wrong guess.** I first moved only the start of the new device. A thief's backdated successor then ended a silent parallel meter's service without starting its own, which raised the coverage.
A replacement now takes effect at the successor's start.

**What remains.** If each of two machines sees the other's cell, neither confirms, and the later definition applies without sensors until `migrate` confirms it. That confirmation could meet one that a machine
had decided to release before the second definition arrived. Readings are lost only if `migrate` too stalls between its read and its write, for as long as that machine needs to add a sensor.
A cell's member still takes the id of a relay, which has no evidence to lose.

**Tests.** The cases `silent-meter-*`, `*-confirmed-cell` and `void-device-*` of both verifiers, `crates/evidence/tests/colliding_ids.rs`, `crates/pastnet/tests/outbox.rs`, and `tests/checks/known-bugs.sh --kind fixed J27b`.
