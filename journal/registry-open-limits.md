# Faults of the registry that stay open

These are arguments from reading. The README's known issues name the tests that show the faults.

## A withheld attestation (J11, L13)

[The second round](two-round-attestations.md) was built later, and leaves only the case of a partition.

Two captured members and one that is down leave four honest endorsements, so the captured ones can complete the only attestation and reveal it late. A reader
cannot tell that state from one in which no attestation exists. While it lasts, the reader must either answer as if there were none, which the revelation contradicts, or answer
`pending` for every reading that the record could affect. A thief chooses the record's own dates, so the second takes `verified` from old readings, and lets an operator key
suspend a sensor's history. Applying the latest attestation without the limit of one key period would let stations that are captured years later move the time.

A fix needs each summary to state the first time that its slot endorsed for each such record, so that only later readings are `pending`. That changes summaries, the verdict function and both verifiers.
It was not attempted.

Three other designs were worked through on paper:

| Design | Outcome |
|---|---|
| `k + 1` endorsements suffice, so that the honest slots finish alone | One honest slot with another list of records, or one that misses a round, completes a secret attestation. Definitions and root-signed ratings also need `q` |
| A slot that receives an old attestation goes on endorsing later times | The later one needs `q` too, and a reader can get the old one first |
| A second round: `k + 1` slots endorse a time ahead while they hold and pass on the attestation, and that time applies | It should close the hole, as it does for declarations: one endorser is honest and has published the attestation. It needs a new record and attestation version, in both verifiers, in replacements' lists and in readers' write-back, and doubles each command's wait. It was not built |

## A delivery limit that was raised without `keeps_overdue`

Releases before 0.4.0 sign no `keeps_overdue`. Releases 0.4.0 and 0.5.0 omit it unless their registry has a lower limit, so two machines that lower the limit at once can produce such a raise too. Every limit now has it.

Take a limit of 60 s that is raised to 300 s at the time 100, and a reading of the time 0. A proof with the time 90 is overdue, and one with 110 is timely. Further testimony lowers a proof's time, so it can turn `verified` into `late`.

**Fixed: the timely proof is a seal.** Seals are never deleted, so the verdict function now prefers it. That verifies nothing without an honest timely receipt: a slot signs a timely time only if its own certificate is timely,
and such a certificate has `f > k` timely slots. The seal must be in `k + 1` summaries. Otherwise a captured proposer could keep one, and show it to single readers. Once the honest members hold it, every quorum has `f` of them.

An earlier version of this page claimed that nothing could be done for sealed readings. It had assumed that the earlier proof replaces the later one, which holds for certificates and not for seals.

**Impossible: stations of release 0.5.0 or earlier have sealed the overdue time alone.** No verdict function can both keep every `verified`, and verify no reading that every notary received overdue. Take two runs:

| | Run A | Run B |
|---|---|---|
| Receipts | Slots 0, 1 and 5 at 90, and the others at 110. The testimony of slots 5 and 6 is delayed | All slots at 90 |
| A read | Slots 0 to 4 list a certificate with the third least time, 110. The answer is `verified` | None |
| Then | The delayed testimony arrives, and the third least time is 90 | The third least time is 90 |
| The seal | Has the time 90, and replaces the testimony | The same |

A seal has only the reading and its time, and reads leave no trace. Choose equal signers and key periods. Every later summary, excerpt and checkpoint is then equal in both runs, so a function of them gives one verdict.
`verified` breaks the limit in run B, and anything else withdraws the answer of run A. An exhibit of run A still has its own evidence, and still verifies.

**Neither fixed nor impossible: the reading is unsealed while this release runs.** It needs an overdue receipt before such a raise, and no timely seal at the honest members by their upgrade, which normally takes an hour.
Stations would have to keep the timely certificate beside the earlier one, and to adopt each other's, or a proposal would find no `q` signers. That changes the ledger's rows, the listings and the write-back.

| Rejected | Why |
|---|---|
| Apply such a raise to earlier receipts too | It verifies run B, and so each backdated reading that an operator has left undeclared because it was `late` |
| Treat every raise as having `keeps_overdue` | It makes the whole backlog for which the limit was raised `late` |
| Answer `pending` until the timely seal exists | It withdraws the earlier release's `verified` at the upgrade, and a captured proposer could still withhold the seal |

## What a captured station or a reader can delay (L30)

- A replacement must list every statement of the retired station that a quorum holds, or verified readings lose a signature. A genuine statement cannot be told from a superfluous one.
- An as-of time must hold if `k` of a quorum's summaries lie, so a lower one cannot be ignored. Another exhibit, without that station, has the true time.
- A lease is what keeps a slow reader's verdict right, and every reader may be slow. The delay is now [at most one lease](bugs/bug-lease-prolonged-by-records.md).

## Dates in the future

This holds only for the records that a release before 0.6.0 attested: [a cell now dates the others](two-round-attestations.md#future-dates).

A signed date cannot change, and ignoring it would need a clock in the offline verifier. A record that supersedes another is dated after it. `key revoke --void-from` voids a thief's future
records with the others. A change that a future record would override [is refused](bugs/bug-future-record-overrode-later-change.md). A withdrawal counts [from its attestation at the latest](bugs/bug-verdicts-6c-future-withdrawal-hid-clone.md).

## Two definitions of one cell or relay id

[Confirmations](confirmations.md) have since closed this, with the second design below.

Two machines that both hold the root key can each publish one to a different part of a partition. Both cells may then have acked readings under the same sensor ids, so either choice loses one cell's.
Preferring the earlier definition loses the other cell instead, and refusing both loses two. The ids are in the sensors' keys and in every signature, so neither cell can be renumbered.
Requiring one fixed cell's quorum before a new cell is published does not prevent it: the new stations' bundles hold the definition, and spread it once they start.
Refusing the new cell's sensor keys while its definition is queued protects only the machine that has the queue, and lets one dead cell block every new one.
`publish` reports a displaced relay, which has no evidence to lose.

A cell's sensors are now [signed only after its definition is published](queued-rows.md), so a cell that loses the race has no readings. A second definition can still displace a cell that has some:
the bundles of `add --offline --stations` spread it without `publish`. Two designs would end that, and neither was built:

| Design | Cost |
|---|---|
| Reserve the ids before any bundle exists. Write a root-signed reservation to a quorum of the first cell, read that quorum again, and stop if another names one of the ids. Two quorums share an honest member, so at most one machine proceeds | `add --offline` must queue stations unsigned, so `publish` needs the root and authority keys. Bundles that release 0.5.0 has exported stay dangerous. No verifier changes |
| Confirm the winner. After the same write and read, a root-signed record names the definition, and a confirmed one outranks all others. Sensors are added only to a confirmed cell | A record kind in both verifiers, the same rule for the stations' signing roots, and a `migrate` that confirms the existing cells |

The first is smaller, and prevents a relay's id from being taken twice too.
