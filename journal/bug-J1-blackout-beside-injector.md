# J1 and L1: no quorum for minutes after a blackout beside an injector

**Found by** the soak (`soak.md`), and reproduced by an independent tester (a model instance).

**Open.** The attempt below is in `experiments/blackout-catch-up/`, and is not applied.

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
