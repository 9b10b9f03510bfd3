# An injecting member in an outage

## The problem

A run of 300 real stations lost 433 readings after a backhaul outage of five minutes, and the checker passed it. All were in cells with one member that
injects blocks and forges replies. One simulated cell of 953 sensors lost 18, and `scenarios/outage-beside-injector.toml`, with 40 fast sensors, lost 10 and 7 on two seeds.

The readings were lost for good. In the traced run each had reached a station, had no ack, and was evicted 76 s later.

| Cause | Fix |
|---|---|
| A forged custody receipt lets a sensor evict a block that no run retains. An honest relay had the same frame, but spooled it after its timeout only if the whole cell was silent: it assumed that the sensor would retry | A relay spools every unanswered frame whose receipt permits an eviction |
| The checker excused every evicted reading of a cell with a captured member | Captures excuse nothing while an honest relay hears every frame and no station stops |
| A live origin whose blocks the peers refuse kept its spooled frames at the relays, since a substitute refused a live origin's frames. Read from the code | A substitute takes an injector's frames. A relay also tries one after eight deferrals, and acks of other frames no longer end the substitution |

With all three and the quarantine, seeds 0 to 2 lost nothing. They were not measured apart.

## Bounding the forgeries

An origin could add 32,768 forged rows before its quota refused any. Followers read each of them again and again.

| Option, in one cell of 953 sensors | Forged rows | Sweeps, B per reading: without; with an outage | Outcome |
|---|---|---|---|
| None | 15,832 after 8 minutes, rising | Not run; 442 | |
| **Refuse a suspected origin with refuted blocks of 32 sensors, for those sensors** | 5,600, flat | Not run; 405 | Kept. An honest origin is never refused for an honest sensor |
| **Also fetch its testimony only from itself** | The same | 774; 376 | Kept. Fetched testimony fell from 32 to 20 B per reading |
| Also refuse it for all sensors | Not recorded | 337; not run | Rejected: 32 stolen sensors could frame each honest origin at another notary, and stop the cell |
| Instead, ignore its testimony | Not recorded | 347; not run | Rejected: a framed signer and two withholding ones would stop the cell |
| Both | 264 | Not run; 117 | |

**Wrong guess.** I expected the 175,000 readings without an ack to show a stalled drain. The simulated cell has 7% such readings although all verify: a sensor never learns the ack of an evicted block.

## An injector of few sensors

`outage-beside-injected-runs` has four sensors, and never saved up to 48 readings on three seeds. The origin's forgery held its one candidate for an index, so the slots refused
the genuine block from it, and it never answered the relay. Each substitute answered `Misdirected`, because the origin was live, and an injector needs refuted blocks of 32 sensors.

**Wrong guess.** The relays did not drop those frames. They alternated between the origin and a substitute until the run ended.

A substitute now takes a live origin's frame if its own ledger has a refuted block of that sensor from the origin, or a competing one at one of the frame's indices.
The second test also covers a forgery that nothing has refuted yet. Seeds 0 to 2 then verify every reading, also with `corrupt_messages` and with firmware 0.5.0.

## An origin that withholds its testimony

Such an origin counts its own vouch, so it holds certificates that no other slot has. It confirmed the spooled frames of those readings without a save, and the relays deleted them.
A stretch had supplied the reading, but not the witness that the fifth honest slot needed. `outage-beside-withholding-origins` left 5 to 30 readings `pending` on three seeds in five.

A member's relay now keeps a confirmed frame while its own notary holds the reading without witnesses. After a second confirmation it turns to a substitute, first its own station.
Seeds 0 to 4 then verify every reading. **Wrong guess:** checking each double window whose middle row has no witnesses changed nothing.

That rule still trusted the confirmation of any other frame, and left 5 to 7 readings `pending` with `corrupt_messages` as well. [Confirmations by `k + 1` members](spool-confirmations.md) replaced it.

## What remains

An injector still multiplies what followers read.
