# Registry: authority and replacement without an order

**Problem.** The registry is a grow-only set that spreads by gossip, and an exhibit holds a subset of it. Two
readers with the same records must reach the same verdicts, whatever the order of arrival. `issued_at_ms` cannot
order an operator's records, because a thief chooses it.

## Who signs what

| Option | Consequence |
|---|---|
| Operators sign every kind | A stolen operator key replaces `q` slots with its own stations and verifies anything |
| Operators sign only declarations and withdrawals | Replacing a sensor, which is routine, needs the offline root key |
| **Chosen:** operators also sign sensors and reader keys | A stolen key could relabel a sensor's unit or site. So root definitions win, and operator definitions that disagree leave the sensor undefined. |

"The earliest definition wins" was the first idea for sensors. A thief backdates and wins.

## Revocation

| Option | Consequence |
|---|---|
| Void the records issued after a time | The thief backdates |
| Void everything that the key signed | Genuine declarations lapse, and tainted readings become verified |
| Keep declarations and void withdrawals | The revoked key can taint the basin for ever |
| **Chosen:** the root lists the records that stay | One rule for all kinds. A later revocation corrects the list. |

A revoked key's records are still accepted, as ineffective. Rejecting them would make the set depend on whether
the revocation arrived first.

## Retirement and capture

"A signature counts if its key period ended before the retirement" fails for a dead station: its key stopped
evolving, so whoever finds the disk can sign for a period long before the retirement. Replacements and station
declarations therefore carry `last_proven_period`, and the earlier of the two periods applies.

A station has one tenure in a cell, ever. With a second one, a seal signature would belong to two slots.

Summaries are exempt from the retirement rule, and their as-of time is capped at the end of the tenure instead.
Otherwise the archive's checkpoints of the hour of each replacement would stop counting. Nothing is lost: an
exhibit forged with `q` retired keys can leave the replacement records out anyway, and only newer records expose it.

## Encoding

Records are JSON, so that a second verifier needs no schema compiler and an opponent can read them. Sensors are
arrays in batches of up to 1,024 with shared variable lists, so a million sensors need 1,000 signature checks.
Names are indexed on first use, which a station never does. The file was binary at first; it became one text line
per record so that a deployment and an exhibit share one format.

`measure_evidence`, release build, three runs on a loaded machine:

| Operation | One thread | 32 threads, one run |
|---|---|---|
| Load 1,000,000 sensors | 0.52 to 0.74 s | 0.14 s |
| First look-up by name | 0.13 to 0.16 s | 0.15 s |
| Sign and insert one declaration into that registry | 77 to 97 µs | 81 µs |

## Salted entries

An exhibit of one sensor disclosed the coordinates of 949 others and of every station, because a signature covered a whole batch.

| Option | Consequence |
|---|---|
| One record for each sensor | A million signature checks to load a registry, and a checkpoint of a cell lists 950 ids |
| A Merkle root over the entries | The smallest exhibit, but stations hold entries and exhibits hold paths: two forms of one record |
| Entries in place, inside the JSON | Reads best, but a hostile signer chooses the spans, so a withheld one can shift the fields after it |
| **Chosen:** a header, and a list in which each entry or its digest stands | One form. A withheld batch of 1,024 costs 79 KB |

The header holds whatever affects a verdict, and says whom each entry concerns. A verifier can therefore tell that a withheld entry is
not about its sensor. Sensor numbers stay visible; hiding them would need a proof of non-membership for each declaration.

The first draft separated the entries by tabs after the JSON. Scripts that parse the registry file broke, so the tabs moved inside
it as white space.

The migration was first one record that lists the superseded ids. An exhibit could then hold that record, omit the reissued
definition, and supply a stolen operator key's in its place. Each reissue now names the one record that it supersedes, so omitting the
old one requires the new one.

Only sites with several devices have a device list. Every cell with a device holds it, so its absence from the summaries proves that
a device is the only one, and `init` writes none for the usual basin.

## When a record starts to apply

A root-signed limit can be published days after it is signed, so its own time would change earlier verdicts. In release 0.2 the publisher signed an
activation after the quorum's ack, dated two clock tolerances ahead. `cell-records.md` has what replaced it.

## Ids that are taken offline

Ids are consecutive, so `add --offline` could take one that another machine had published. Two operator definitions then disagreed,
and verified readings vanished. Random ids would end that, but notaries index their tables by number. Queueing the table unsigned
would have stopped the offline machine from forming cells. So a queued id is provisional: readers ignore it, it yields no keys, and
`publish` asks a quorum first and renumbers.
