# A successor learns its slot's past from a record

**Problem.** Two certificates share an honest slot only if the slot remembers its vouches across a replacement. Release 0.6.0 kept valid every root that one member listed,
and the successor voted without the leaves ([capture-1](bugs/bug-060-capture-1.md)). A recovered cell knew no archived index at all ([capture-2](bugs/bug-060-capture-2.md)).

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| The successor waits for the leaves of every listed root | A captured lister withholds them, and the slot never votes |
| The successor treats any reading with other slots' testimony as its own vouch | A captured member then blocks it for every sensor. Honest members can also vouch for the hidden branch later |
| Members list no second certificate, and only a listed one refutes | Two certificates still exist. The honest members can be split between them, and a verified reading then stays `pending` |
| A member announces its vouches to a quorum before it signs them | It is the only option without a limit, but costs every testimony a round trip, a sync and a second signature |
| List a root only if `k + 1` members do | A captured member writes one harmless leaf back, and all honest members list the root |
| Put the delivered leaves into the successor's bundle | A lost disk or a second replacement forgets them |
| Read the whole archive for each sensor's highest index | One sensor that never sent makes `recover-cell` read ten years |
| Keep the horizon until the restore ends | The outage's readings and every replacement would wait for the oldest seal |
| Withhold the keys of declared sensors | It leaves the undeclared thief, and costs a declared sensor its backlog |
| **Void what nobody delivers, list single leaves, and close the delivered indices by a record** | Chosen. The record has no values, reaches every later holder, and serves the recovery too |

## The model

`crates/model/src/handover.rs` gives the operator only lists and deliveries, and the successor only the record and its copy. It finds the fault of 0.6.0 for `f = 3` and `k = 2`,
and none in the 191,970 states of the new rules. Each of four weakened rules gives two certificates. The model of inherited secrets now passes testimony at the replacement, and finds the fault
if hidden testimony stays valid. It was not run for `f = 3`, and its excluded case of a seal by the successor of a declared station stays excluded.

The model needs no captured member for one counterexample: an honest lister that the successor does not copy from. The delivery ends that too.

## Found while designing

- A seal and a testimony of the same leaves have one root. A captured member could list the predecessor's signature of a proposed seal. A marker now limits such a root to the seal.
- A refill took a statement from one peer, and then listed it as its own. It now needs `k + 1`.
- A station that is cut off goes on signing summaries. One from a later hour moved the retirement past the hidden testimony, which then needed no listing. The period now comes from what `k + 1` members hold.

## What remains

Testimony from before the retired period still needs no listing. It stays hidden only if the predecessor signs over 64 further testimonies for honest members, across the end of an hour, while the network blocks each repair.
The model shows that case as an expected failure. Closing it needs the fourth option, or a record that lists all testimony of a tenure.

The earlier retirement once applied to summaries too, which [voided exhibits of cells without readings](bugs/idle-cell-voids-old-signatures.md).
