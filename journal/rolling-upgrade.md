# The upgrade cell by cell, under load

Release 0.6.0 promises an upgrade over days that skips no sample. Nothing had tested two releases in one deployment.

## Method

`tests/upgrade/rolling-upgrade.sh` runs both programs on 23 stations in three cells, on modelled cellular links. Release 0.5.0 provisions them 40 days in the past, with ratings, a counter, a declaration,
a replaced station and an archive. Its `fleet` then runs 300 sensors throughout, with 2% radio loss. Each cell has sensors that only the members of one cell hear, or only two plain relays.

The first cell is upgraded with full spools, the second one station at a time, and the third at once. Each mixed phase has additions, annotations and declarations for cells of both releases, a replacement,
and an outage of every backhaul whose drain lacks two members of each cell. `check_rolling_upgrade.py` compares the final rows with the sensors' history and with every earlier answer, and then alters the
record in 14 ways, each of which a rule must detect. The links have no limits during reads of the whole history, which otherwise take minutes.

## What it found

| Command of 0.6.0 while a cell ran 0.5.0 | Effect | Now |
|---|---|---|
| `replace-station` in that cell | It revoked the member, and the cell could not read the successor's records | Refused before the revocation |
| `annotate` for that cell | The record stayed in the outbox, with a deserialization error from every member | Refused before it is stored |
| `migrate`, which `status` advised | Upgraded stations stored a global record that the others cannot read. The gateway of 0.5.0 then failed a step of every pass | Refused |
| `replace-station` in an upgraded cell | From the code: its inheritance made the record unreadable for relays of 0.5.0 | No inheritance until `migrate` |

A command takes a cell for 0.5.0 if more than `k` members refuse a request that this release does not know, so captured members cannot block their replacement.

The first fix also took the inheritance from `recover-cell`. In a trial with two recoveries of three members each, 666 of 2,565 readings were then still `pending`. With it, all 2,621 verified, beside a cell
of 0.5.0. A relay that cannot read the record can be upgraded, and a proof cannot be had later, so a recovery keeps its inheritance.

The first steps kept the operator's directory on 0.5.0 and gave 0.6.0 a copy, so the log's key and `coverage` had to move back. And `add` of 0.5.0 fails once it places a sensor in an upgraded cell.
The temporary copy is now the one on 0.5.0.

An upgraded relay keeps the frames that it has delivered to a cell of 0.5.0, 350 to 700 each after one outage here, because that cell confirms none. Deleting them on the origin's answer would let a captured
origin destroy readings, so they stay until the cell's upgrade.

## Results

Each is one run of the `dev` profile on an overloaded machine.

| Run | Result |
|---|---|
| All phases, with outages of 50 s and no sensor faster than 1 s | 243,522 samples in 35 minutes, none skipped or unacked. Every final row was verified or concerned by a declaration. The earlier rows, the ratings' totals, both feed copies, four old exhibits and both audits held |
| No mixed phases and no outage, with 100 sensors | The counter's totals and the packs held too |
| The first cell's upgrade after an outage of 120 s, with sensors at 200 ms | Sensors evicted 2,768 readings and skipped none. All got certificates |
| The same, with the spools deleted at the upgrade | 798 readings of two sensors got none, and the run failed |

The final script, which combines these, has not had a whole run yet. The first run showed five errors of the test itself:

- It killed two members while a successor was still catching up, which is beyond the fault model. One was restarted by hand, and the script now waits.
- It replayed the counter's readings within 3 ms, which the maximum flow of step 10 rightly made an exception.
- Its old month had six seals, and a pack needs eight. The audits of that run were therefore started by hand.
- It took a row with a value for final, although one with a proof can be `pending`.
- Deleting the spools lost nothing. A sensor evicts only from a full buffer, and at 1 s even 170 s did not fill it. The checker now requires evictions.

## Two more errors of the test

- Its export of a successor raced with `replace-station` for the deployment's lock, for which 0.5.0 does not wait. It now waits for the bundle.
- One run drew two dead members of a cell whose third had been replaced seconds before, without an inherited secret. 87 readings with the predecessor's witnesses then had four slots, and stayed `pending` for six minutes.
  They verified 11 s after one member was started by hand. Three unavailable slots exceed the fault budget, so the replaced slot is now one of the two dead ones of its cell. A second reader accepted both corrections, once the other cells drew freely again.

With both corrections, the whole script passed on fca50875 in 32 minutes: 244,384 verified rows, no violation, and all 14 mutations detected.
