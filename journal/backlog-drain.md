# The drain of a short backlog

## The problem

After five minutes without links, the basin's last cell was seen after 156 s, and a full cell took longer than in release 0.5.0. [`benchmarks/drain`](../benchmarks/drain/README.md) has such cells for the simulator.
In `narrow-outage` all seven links were full for 90 s, with 28,000 readings to deliver:

| MB in 120 s, seed 0 | Before | With runs |
|---|---|---|
| Packet headers | 5.9 | 4.7 |
| Saves of backlog frames | 5.2 | 1.4 |
| The follower and point queries | 2.6 | 2.6 |
| Fresh saves, shares and requests | 3.3 | 2.7 |
| Backlog frames from relays | 1.5 | 0.4 |
| Stretches and coverage | 1.3 | 1.0 |
| Repair and fetched testimony | 1.2 | 1.1 |
| Testimony and heartbeats | 1.3 | 1.3 |
| All | 22.5 | 15.4 |

**The regression** from 0.5.0 was clear after a jam: 90 to 93 s, against 116 to 133 s in 0.6.0. Each sensor's blocks cost 925 bytes for each slot. Beside those, relays spool deferred frames and send stretches for the same readings,
which 0.5.0 does not: 1.3 MB in `narrow-jam`, or 6 s. The rest was not traced, because 0.5.0 has no such account.

## The changes

Seconds until the last reading was seen. The steps are cumulative, and each comparison is on the same seeds. "No seal" has a seal interval of 7 hours.

| Step | Scenario | Before | After |
|---|---|---|---|
| A sensor sends its runs instead of their blocks | `narrow-jam`; `narrow-outage`; `satellite-outage`, two seeds each | 110, 140; 106, 136; 76, 92 | 57, 60; 66, 100; 59, 64 |
| No seal during the drain | `narrow-outage`, seed 1 | 100 | 80 |
| A sample is a probe; short backlog frames time out within 12 s; the relay repeats its probe, guesses the window length, joins groups and starts with large jobs | The same, no seal | 80 | 60 |
| Claims; edge frames wait 5 s instead of 30; short messages share packets, which is a separate change | `narrow-outage`; `mixed-outage`, no seal | 70, 60, 62; 70, 98, 100 | 50, 50, 48; 74, 87, 69 |
| Slow sensors' jobs before the others | `mixed-outage`, no seal | 74, 87, 69 | 64, 76, 65 |
| A run precedes a second fresh frame; a job does not await a few edges | `injector-outage`, no seal, no shared packets | 116, 154, 153 | 91, 86, 114 |

The third and fourth rows bundle changes that were not measured apart.

- **Runs.** A sensor holds every reading in a run anyway, with one witness for each slot. The run's ack now releases the blocks, except its first `L`, whose witnesses cover earlier readings. Nothing changes before that ack.
- **The seal** that became overdue in the outage replaced testimony that the follower was still receiving, so it fetched 1.6 MB of leaves.
- **The tail was timers.** The last readings were almost always a 1 s sensor's from the outage's first seconds. No stretch can certify those, because their windows begin before the spool does.

## Results

Seeds 0 to 2 in the simulator, with a seal due, and without shared packets. Every reading of the last column verified, and no run of it violated a promise.

| Seconds | 0.5.0 | 0.6.0 | Before | After |
|---|---|---|---|---|
| `narrow-jam` | 90, 91, 93 | 116, 122, 133 | 110, 140, 117 | 41, 44, 45 |
| `narrow-outage` | 101, 126, 109 | 106, 120, 118 | 106, 136, 123 | 66, 55, 64 |
| `satellite-outage` | 73, 78, 79 | 77, 82, 104 | 76, 92, 100 | 47, 47, 49 |
| `mixed-outage` | 97, 122, 109 | 106, 153, 134 | 100, 142, 143 | 56, 73, 73 |
| `injector-outage` | | 201, 197, never | 185, 216, 259 | 116, 90, 124 |
| `three-cells-outage`, seed 0 | | | 137 | 92 |

So a jam drains twice as fast as in 0.5.0, and an outage 1.5 to 2.3 times. **The floor of 60 s is missed** beside a faulty member. All six scenarios guided some change; `outage-partial` and `backhaul-outage-45m` guided none but the postponed seal.

## What failed, or was not built

| Attempt | Result |
|---|---|
| Large jobs first, without claims | Three relays sent the same stretches at once: 1.4 MB instead of 0.9 |
| A probe with every sample of any jam | It broke the bound of 100 frames in a 20-minute jam. It now ends after 42 timeouts, unless relays spool |
| The same probes on 51-byte radios | Never measured there, so undone. They had changed the random draws of one seed, in which a sensor of firmware 0.5 then met `old-firmware-sample-during-rekeying` |
| Jobs cut at 64 KiB instead of a group's end | New edges, which the limit on holes then held back |
| One stretch for a whole job | One corrupt frame voided 1,000 readings. A stretch has at most 512 |
| An origin saves a repeated frame by its digest | Rejected on paper: a slot cannot bind the digest to the readings, so a captured origin could get any frame acked |
| Fewer bytes from narrow links | Not built. A sensor chooses the origin, and a spool leaves only by its own link |

## What stands in the way

In `three-cells-outage`, where most relays are outside the cell, an earlier run took 93 s. It had no seal, had shared packets, and lacked the last two steps. Its narrow links were full throughout, and no item
dominates. Of 78 MB in 120 s, packet headers were 24%, the follower 12%, fresh saves 8%, backlog saves and stretches 6% each, and rechecks 5%, which now skip runs. Every station sent 3.1 to 5.6 MB, whatever its link.

Sharing packets gains least there, because each station has 20 peers. The next steps are one relay instead of three for a run, no spooled copy of a deferred run, and origins chosen by their rates.
