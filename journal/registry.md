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
