# Two backlog scenarios passed with little margin

**Found by** an audit of the tests (a model instance).

**Symptom.** `backhaul-outage-45m` drained in 590 s of its 600. Any change of timing draws a new result: with [substitutes](bug-storage-3-spooled-for-a-dead-origin.md) it took 605 s.
`overload-narrow` missed its 240 s on one of six seeds.

**Cause.** During an outage a relay probes each origin with one spooled frame every few seconds, and moved each failed probe to the end of the spool. After 45 minutes many sensors had
holes that were filled last, which costs testimony, fetches and the follower's bytes. Substitutes made the probes more frequent.

**Fix.** A frame keeps its position if the cell has saved nothing since it was sent. An origin also zeroes the link tags of the spooled frames that it passes on, since no slot reads them.
The limits and the scenarios are unchanged. These are the simulator's seconds until the backlog was seen; CI runs seed 0.

| Code | `backhaul-outage-45m`, seeds from 0 | `overload-narrow`, seeds from 0 |
|---|---|---|
| 0.4.0 | 590, 549, 573 | 206, 139, 129, 150, 166, 290 |
| With substitutes | 605, 558, 586 | 177, 143, 141, 142, 157, 235 |
| With this fix | 541, 536, 553, 550, 545, 529 | 150, 144, 150, 151, 158, 199, 123, 152, 138, 200, 170, 159 |
| Rejected: a frame also keeps its position for two other failures | 557, 524, 516 | 199, 143, 165, 173, 185, 210, 133, 148, 135, 153, 179, 162 |
| Rejected: with that, the spool waits while a frame's sensor resends its own backlog | not run | 224, 203, 199, 211, 248, 240 |

The fix aims at outages. The better results of `overload-narrow` may be chance.

**Test.** `probes_during_an_outage_do_not_reorder_the_spool`.

**Cost.** None measured.
