# What makes the gateway read again

## Declared stations

Each term of a basis held from its time on, for ever. The third declaration changed the first two from "uncertified rows only" to "everything since", so the gateway read
years again. But a proof changes only if over `k` slots gave it a declared signature, and a station signs only during its tenure. A capture is therefore an interval, and the replica
reopens and logs only where over `k` overlap, widened by the series' longest delay.

The stations had the same flaw. With three declared members of any age, every seal logged each of its readings as revised, so a follower read each hour twice.

Not built: confirming a reopened time from the archive. Where three of seven signers are declared, most single copies of a seal are void, so the stations' other copies are needed anyway.

## Recovery

The record does not prove what the new cell holds: `--last-running` keeps seals valid that no survivor has. Reading the archive again costs days of CPU in year ten, so only its list is used.
A single missing seal is not noticed. The gateway then keeps readings with valid proofs that `query` lacks.

## A declaration five years back

Every row from the compromise time on is `tainted`, whatever its facts, so the feed needs no reading. Two kinds of rows change in more than their verdict: an uncertified one can stop
being omitted, and one with an unknown clock loses its `clock_error_ms`. The series keeps where those are, which also serves the first pass for index order.
A withdrawal still sends every row, because only the readings tell which are `verified` again.

## A restart

| Cost that grew with age | Change |
|---|---|
| Each new session got every record id: 15,000 ids are 3.4 MB from seven slots | Digests of buckets. Each poll had also hashed all ids, and now hashes a chain's head |
| A dead or new sensor made each station open every seal | Its closed index ranges bound the time of its sealed readings |
| A never-heard sensor made the import read the whole archive | Only a series without an entry starts the import, at its installation |

## The row that a restart dropped

It was seen once, with no known cause. The import has that effect: it closed every awaited range between sealed readings with consecutive indices, also one that had been open with a refuted row.
The log had named that row before the stored position, so nothing named it again. A test on real processes reproduces that. The first sighting, in a hole that had just been filled, fits but was not replayed.
