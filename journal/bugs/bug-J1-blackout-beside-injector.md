# J1 and L1: no quorum for minutes after a blackout beside an injector

**Found by** the soak (`soak.md`), and reproduced by an independent tester (a model instance).

**Partly fixed,** by the [second](#second-attempt) and the [third attempt](#third-attempt). The first is in `experiments/blackout-catch-up/`, and is not applied.

**Symptom.** On narrow links, after a blackout of a cell with one injecting member, the first tainted row took up to 253 s, against 32 s without it.

**Cause.** Counting the simulator's bytes by message showed links that fresh traffic nearly fills, and a catch-up that grew while it waited.

| Cause | Change |
|---|---|
| Forgeries make every bucket of blocks differ. A peer then listed the backlog too, which arrived during the catch-up: 2 MB in the cell | An intact disk is offered only blocks stored between its last vouch and its first heartbeat |
| Each member held another 600 to 1,000 written-back excerpts of the captured signer. They were listed, and then skipped | Above 128, a comparison with an intact disk leaves them out |
| Once the first members had caught up, they signed faster than the others could fetch, and those awaited all of it | An intact disk awaits one pass, and follows announcements afterwards |
| A busy relay's requests waited 20 s behind its own backlog | They travel in the class `Records` during a catch-up |
| Retransmitted frames do not yield to other traffic, and the backlog took half of the rest | For 30 s after its start, an origin defers both while a live, intact member is catching up. Heartbeats say so |

The time of the last vouch was also read too late, when a new block could have raised it. That part [is fixed](bug-last-vouch-time-read-late.md).

| Simulated, three blackouts, cumulative | First tainted row |
|---|---|
| The first two changes, two seeds | 63 to 74 s, and one over 85 s |
| The first four | 50 to 82 s, and one over 85 s |
| Also deferring backlogs until the origin itself has caught up | 47 to 70 s, and two over 85 s |
| Also retransmissions | 35 to 64 s, and one over 85 s: the first members to finish starved the others |
| **Deferring both until the peers have caught up**, four seeds | 13 to 43 s |

Moving long lists of ids from `Bulk` to `Repair` made it slower, and was dropped.

**Tests,** in the patch. `scenarios/blackout-beside-injector.toml` (89 s without the changes) and `intact_disk_copies_no_block_that_a_peer_stored_after_its_start`.

**Cost.** After a restart, an origin acks no backlog and no retransmission for up to 30 s. A captured member that claims to be catching up can make that the full 30 s,
during which sensors use other origins. The heartbeat and two filters change.

**Why it is not applied.**

- `backhaul-outage-45m` fails with it: timely again after 84 s instead of 11, with a limit of 60. That scenario restarts no station, and the cause was not traced. The
  comparison of excerpts is not the cause. Another change gave 83 s there before (`soak.md`). The other 110 scenarios and 300 seeds had no new failure.
- On real processes the first tainted row took 37 s in one run, and 94 s in another at a load average of up to 376, whose control took 8 s. The runs had 65 and 108 `liveness` reports,
  and skipped 276 and 545 samples, so the backlog still drains slowly beside the injector.

## Second attempt

**The readings that a final query lacked were not lost.** On seed 1 of the patch's scenario, the final query began at its deadline, 790 s, and lacked nine readings of one sensor. The ones that were traced
were acked at 831 s, and verified after that. Two members had needed 389 and 430 s to catch up, so the backlog was still draining. The run with six such readings was not kept, so that is inferred to be the same.

| Cause | Change |
|---|---|
| The links were 80 to 90% full before the blackout, and [write-backs](reads-on-full-links.md) left each member other excerpts. Listing those took 62 kB/s | Above 128, a comparison with an intact disk leaves them out |
| Each peer listed the backlog that arrived during the catch-up. The filter's bound was an age, which moved on while the request waited | An intact disk with a confirmed clock names its start, and later blocks are left out |
| The first members to finish listed all earlier forgeries of every peer, 64 KiB at a time, while the others were catching up | That pass waits up to 15 minutes while there are many unsupported candidates, and omits an injector's |
| Requests waited behind the relay's backlog | They travel in the class `Records` during a catch-up |

| Seeds 0; 1 | Before | After |
|---|---|---|
| Five honest members have caught up, s | 192; 389 | 73; 54 |
| First tainted row, s | 212; 402 | 98; 87 |
| Violations | 133; 404 | 0; 0 |
| Readings unverified at the end | 0; 56 | 0; 0 |
| Seen within 60 s | 39%; 37% | 62%; 60% |
| Skipped samples | 182; 112 | 126; 182 |

The limit of 60 s is still missed. During the catch-up, retransmitted frames, their requests and their packets' headers take about two thirds of the links, and yield to nothing. The first attempt's deferral addresses that.

## Third attempt

All figures are from the patch's scenario in the simulator: a blackout of 90 s, with 29 sensors at 1 s among 959.

### The losses

**Wrong guess.** The skipped samples were ascribed to the missing quorum. Only the sensors at 1 s skipped any, all between 20 s before and 20 s after the restart, and without the injector they still skipped 18.

| Cause | Outcome |
|---|---|
| With three channels at 1 s, half of the runs' space lasts for 90 s, or 70 s if acks already lag. The other half is the [reserve for 72 hours](../retained-runs.md). The sensor then probes every 4 to 5 s | Stays. No station can act before it hears the sensor, and a jam skips the same samples |
| After the restart a retry got neither an ack nor a receipt. Queueing origins drop retries, and the relay spooled them after 15 s, when the sensor had forgotten the attempt | A relay spools a fast sensor's overdue request at once |
| For the same reason, one sensor's queue was full of blocks without receipts a minute later. It left four blocks out of the queue, and three acked readings never got their witnesses | The same change |
| With those receipts, four readings of seed 1 lost their witnesses in that way, which the checker excuses beside a captured relay. The queue was full of blocks that the runs held too, but one unretained reading protected every block before it | A retained reading displaces the blocks before the first unretained one |

| Seeds 0; 1; 2 | Skipped samples |
|---|---|
| Before | 100; 101; 75 |
| With the receipts | 43; 23; 106 |
| The same with a jam of 90 s instead of the blackout | 73; 30; 111 |

The change also alters the lag of the acks before the blackout, so only the last two rows start from one state. `blackout-fills-fast-sensors` skipped 5 samples before, and now none.
On ten seeds it skips one sample in all, instead of 15.

Only fast sensors get these receipts. A slow one has minutes of slack, and a copy of each of its retries would lengthen every drain.

### The delay

Each member lists about 1,100 block ids of every peer, 130 kB in all. The two stations that hear the most sensors fill their uplinks with forwarded retries, so their lists take 30 to 40 s, and the others need one of them.
The follower's first result then takes another 25 to 50 s. The table has seeds 0 to 3, with the receipts; a change of any kind reshuffles a seed by about 20 s.

| Option | Five members have caught up, s | First tainted row, s |
|---|---|---|
| None, seeds 0 to 2 | 36 to 65 | 65 to 95 |
| An intact disk awaits one pass of testimony | 33 to 57 | 60 to 81 |
| The answers to an intact member that is catching up travel in the class `Records` | 27 to 44 | 86 to 99 |
| The same in the class `Testimony`, which a captured member could then fill | 21 to 50 | 65 to 79 |
| Origins defer backlogs for 60 s after a start of the whole cell | 46 to 53 | 63 to 75 |
| They also drop retries, which skips up to 60 more samples | 25 to 51 | 38 to 72 |
| A busy relay holds requests for 300 ms, to share packets | 44 to 67 | 69 to 93 |
| It also forwards a quarter of the retries for 60 s after its start | 27 to 87 | 55 to 121 |
| Both, and origins defer backlogs | 24 to 46 | 44 to 64 |

None meets the limit of 60 s on every seed, so none was applied. The last is the most promising, and needs a flag in the heartbeat.

**J2 seems to have another cause.** Its scenario also fails in the simulator: the unsealed readings peak at 50,088 instead of 22,209, and the log at 35 MB instead of 5. It skips no sample, and every reading verifies.
Its largest traffic is the messages of sealing, with 510 bytes a reading against 47 here. They were not traced.
