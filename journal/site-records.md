# A rating is one record of a site

**Problem.** Up to 0.5.0 a series record named devices, so each new device, move and rename signed it again. A copy did not name its original, and 1,947 lines inferred
identity from equal content and a window of 1,000 ms. Site records supplied 17 of the last 58 bugs, and nine were open. The ratings A, B and A with one reason cannot be told from
A, B and a copy of A, so no patch could close them.

## Where the record is stored

| Option | Why not, or why |
|---|---|
| On every station | 10,000 ratings of 2,000 points are about 400 MB on each solar station, and one cell without a quorum would block every `rating add` |
| The same record in each cell of the site | A record's scope would depend on other records, and each cell would attest another stored time, so ties could differ between devices. A device that joins during a change would still lack the record |
| All devices of a site in one cell | A moved device keeps its cell, and existing sites span cells |
| **Under one device, its home** | Stations need no new message: summaries already list the records that name a sensor. One stored time orders the record for all devices |

A verifier must learn that a home exists. The device lists could serve, but then every site in several cells would depend on all of them, even without a record, and a maker
could hide the record behind exhibit version 5. So a device gets a **link** to the home, which its own summaries list. A link affects no value: a missing or void one only weakens
the proof, until the end of the command, `publish` or the revocation signs it. Two links are as good as one, so nothing is inferred.

## Where the id is

| Option | Why not, or why |
|---|---|
| A `site` record whose record id is the site's | Voiding its key would take the site from honest ratings, and two machines would create two sites for one name |
| A label record that renames an id | It applies when its cell attests it, and the devices' amendments when theirs do. In between, totals would lack their offsets |
| The link binds a name to an id | An operator key could rebind a device's past, and so detach a rating of the root key |
| **In the device's description** | A rename is one amendment with the new name and the old id, so each device always has its site. The rule that only the root key corrects the past covers it |

An id is the first name, so no existing definition changes and two stale machines choose the same one. A released name gets `name#2`.

## Migration

Signing each record again with the root key would give it the root key's precedence, a new stored time, and immunity from its signer's revocation. Instead one root-signed link
**adopts** the first of equal records and lists the others as copies. Each cell's link has the whole list, so a reader never sees an offset twice. Equal content is used this once, and
the result is compared for each device at each boundary of a record. A site that would differ is left alone.

## Wrong guesses

- I expected the planner's check of units to suffice. Without copies nothing stops an offset in feet from reaching a device in metres that another machine adds at the same time.
  The record now states its unit, and such rows are a gap.
- An id was first free again once no device had it. Seed 105 of the model test renamed a site, moved its last device away, and gave the old name to a new site, which inherited the
  offsets. A site without devices now keeps its last name and its id.
- Seed 815 then failed because the model lacked that rule: it expected a new site where a device rightly joined the vacant one of that name.

## Checks

`crates/deployment/tests/sites/model.rs` runs 40 commands from two machines with stale registries for each seed, and compares every device after each command with a model that has no
ids, homes or links. `crates/exhibit/tests/cases/site_records.rs` gives both verifiers forgeries and 40 random sets of records.
