# The one-hour soak

`pastnet scenario scenarios/basin-soak.toml`: 300 stations, 4,000 readings/s, eight captured stations, recurring faults, a seal every 5
minutes. Figures are the peak of the largest honest station in each third of the run.

## Three runs that were not flat

All failed the expectation on the log's size. None violated a promise.

| Commit, machine | Verified of taken | Resident MB | Descriptors | Unsealed readings | Log MB |
|---|---|---|---|---|---|
| c7603cf, 8 cores | 14,355,761 of 14,355,803 | 68, 86, 99 | 86, 91, 95 | 172,000, 192,000, 204,000 | 27, 44, 50 |
| 27d16be, 8 cores | 14,275,422 of 14,275,457 | 86, 95, 101 | 85, 91, 94 | 153,000, 198,000, 214,000 | 26, 47, 52 |
| 27d16be, 32 shared cores | 14,387,949 of 14,387,960 | 90, 101, 109 | 92, 95, 101 | 156,000, 163,000, 168,000 | 26, 50, 55 |

The median station stayed at 30 to 34 MB, sampled each minute in the first run. With the jams and outages, 96.7 to 97.4% of the readings
verified within 60 s.

## Cause

The largest stations are the honest peers of captured ones. Four of them held 97,000 to 132,000 uncertified rows, about 62,000 from the
captured slot or fewer and the rest passed on by honest peers during repair. A forged candidate stayed in memory and in the log until
`witness_retention` ended, also after its index was sealed, because it may have been acked. The allowances bound that, but take more than an hour to fill.
On top of it, a checkpoint waited for 8 times the live size or 16 seals, so these stations' garbage was not removed within the hour.

## The fix

| Option | Outcome |
|---|---|
| Drop every candidate at a sealed index | Rejected: a stolen sensor's fork is acked, and readers must still see it as a `conflict` |
| Archive them and release the allowance | Rejected: a captured notary could fill its peers' disks once per seal, 4,320 times faster than before |
| Keep the charge in memory only | Rejected: each restart of a peer would admit new forgeries, and it would pass them on until it had used its repair allowance everywhere |
| **Archive blocks from 4,096 on, log their charge in the checkpoint, and drop rows from testimony alone** | A trial of 27 minutes: at most 55 MB resident, and 1.5 MB of unsigned segments. The log still reached 20 MB |
| **Also a garbage ratio of 2 once the last checkpoint is two minutes old** | The 20 MB were two skipped checkpoints at a station with some 7,000 uncertified rows. The ratio of 8 only pays at seals seconds apart |

## What the review of the fix found

I expected the expiry path to be safe to reuse. It assumed that all members build the same unsigned segment, which holds for a
stranded reading and not for forgeries. A reviewer confirmed each of these with a failing test, now in `tests/sealing/conflicts.rs`.

| Finding | Fix |
|---|---|
| One bad byte in a segment that no peer shares made its station refuse that range for good | The station catches up again from `q` peers and renames the file. Marking the disk stale instead would have stopped a cell with three such stations |
| Two stations with damaged copies finished from each other, and lost acked blocks | A peer does not answer for a damaged unsigned segment, so it is no complete source. A flag in the heartbeat would also have blocked replacements |
| Each repeated attempt renewed a peer's 64 MiB of unsigned segments | The count outlives the reopening |
| Older: a stale disk skipped blocks at sealed indices, so it never got acked forks back | It skips only those that a segment holds |
| Older: catch-up passed one captured signer's rows on, and charged them to the honest sender | Such rows are not passed on, and an intact disk takes only half an allowance |
| Older: 126,000 forged rows at one timestamp made a summary of 21 MB, above the message limit | Repair has a limit per sensor, and unsupported testimony is not listed. A limit on testimony could have dropped part of a certificate during catch-up |

## After the fix

All three runs passed, with the scenario unchanged and no violation, on 32 cores shared with builds and other deployments.

| Commit | Verified of taken | Resident MB | Descriptors | Unsealed readings | Log MB |
|---|---|---|---|---|---|
| 09cd666 | All 14,386,676 | 58, 62, 63 | 87, 102, 103 | 118,000, 60,000, 64,000 | 15, 12, 12 |
| 886296f | All 14,387,975 | 59, 61, 64 | 94, 102, 107 | 114,000, 58,000, 43,000 | 16, 18, 10 |
| 99dfd3b | 14,387,520 of 14,387,536 | 57, 61, 60 | 89, 94, 98 | 118,000, 45,000, 44,000 | 13, 11, 12 |

The third lost two unacked readings. Memory and descriptors still rise by 7 to 18% from the first third to the last. The median station went from 34 MB after 15 minutes to
39 MB at the end. An hour cannot tell whether that ends; descriptors are bounded by the number of peers.

## On the field's links

With the three link profiles the soak failed: 1,918 final queries had no quorum, and the largest station grew from 80,000 to 316,000
unsealed readings. The first guess was two captured members and an empty disk in one cell. That was wrong: no cell has more than one
captured member. In a second real run, a cell with one injecting member and no lost disk had sealed nothing for 1,000 s, while three honest
members were catching up after plain restarts. `experiments/soak-cell/cell-9.toml` reproduced that for another cell: two restarts took 1,488 and
1,553 s and 65 MB each, with 78 violations.

### First cause, fixed: lists of forged blocks

A catch-up compared all uncertified blocks with each peer. The injector gives each peer other forgeries, so every bucket differs, and
the lists were most of the bytes. They grow until the next seal, which needs the members that are catching up.

An intact disk holds all that it acked, so it now compares only the blocks stored since its last vouch. Skipping the comparison
altogether would not repair an undetected rollback. A station of an earlier release cannot decode the longer filter, and lists everything.
Three simultaneous restarts took 91, 137 and over 50 s (the third crashed again) before, and 8, 11 and 9 s after. Five simulated hours of three such cells had
no violation.

### Second cause: excerpts

After a partition, each member's stored excerpts rise from about 100 to several thousand within 30 s, and later up to 50,000. They
probably come from readers' write-backs and signers' requests for certificates; I did not count them by source. Peers list and fetch
each one, 32 to a request, and a catch-up waits for queues of 10,000. Seals then come minutes late, and the mean of cell 9's
rows in five minutes rises from about 40,000 to 80,000 or 100,000.

| Option, cumulative | Cell 9's two restarts at minute 56, by seed | Outcome |
|---|---|---|
| The first fix | 113 and 116 s; 281 and 591 s | Kept |
| Remember pruned testimony, and skip its excerpts | 398 and 531 s; 536 and 541 s; 117 and 391 s | No gain. Seed 1 had 40 final queries without a quorum |
| Fetch whole testimony before excerpts | 100 and over 230 s; 120 and 142 s; 84 and 97 s | Perhaps faster, but the rows still about double. Not kept |

### An hour on real processes after the first fix

eb53a15 with a sensor change that was later reverted, on a shared machine: no violation, 96.7% of 14,373,151 readings seen within 60 s, and 10 unacked
readings lost. It still missed `max_usage_growth`. By thirds, the largest station had 45, 52 and 57 MB resident, 100, 127 and 152 descriptors,
54,000, 84,000 and 87,000 unsealed readings, and 13, 23 and 27 MB of log. The descriptors' growth is not traced.

That run lacked the scenario's `max_extra_delay`, which adds to a profile's delay and is now restored.

## Tracing the growth

A real run of 0966ab2 was sampled for 40 minutes on an overloaded machine, and `cell-9.toml` was simulated with counters.

### Descriptors

I expected idle connections, opened by corrupted frames that name another cell. The largest station's connections stayed at 60 to 70.

| Cause | Fix |
|---|---|
| The injector of disk faults kept each removed log file open, for its last unsynced marker: 9 files after 25 minutes. Only scenarios have it | It drops the writes of an unlinked file |
| The cache of segment lookups held up to 64 files for a second. A cell with an injector has 8 segments per interval: 42 were open after 31 minutes | It keeps at most 16 |

### Excerpts

Partitions only amplify them. The captured signer shows testimony to readers that no honest member has whole. While only four honest
members sign, that testimony completes certificates, and readers write them back, at about 1.1 KB of log per excerpt. In one hour the
seven members stored 322,000 excerpts from readers, 15,000 from checkpoints and 9,000 for seals, and fetched 184,000 from each other. In the first
six minutes, 13,512 of the 13,545 fetched excerpts that changed a row were the captured signer's.

| Option | Outcome |
|---|---|
| An intact disk fetches an excerpt only from its signer | Fetched excerpts fell by about 85%. A test needs single excerpts of absent signers to spread |
| **The same, except in a list with at most 8 such excerpts** | Kept. The signers of a seal request about twice as many certificates |
| **No checkpoint for a seal that prunes nothing** | Kept. An uncertified seal took the checkpoint seconds before the certified one, so 5 MB stayed for another interval. Not measured alone |
| Store only the written-back excerpts that are part of a new certificate | Landed and reverted: `backhaul-outage-45m` was timely again after 83 s instead of 36, with a limit of 60. It had dropped 3% of that run's excerpts. Its gain was within the seeds' spread |
| An intact disk does not await testimony that is announced during its catch-up | Not kept. Eight restarts after a partition took 49 s on average instead of 56, and those after a blackout did not change |
| Log each key proof once | Not built: it is a new log format, and by estimate the peak would still double |

| Cell 9, honest members, seeds 0 and 1 | Before | After |
|---|---|---|
| Fetched excerpts | 184,000; 158,000 | 33,000; 38,000 (to minute 57) |
| The restarts at minute 56 | 90 and 270 s; 98 and 117 s | 53 and 57 s; 53 and 97 s |
| Largest log in the first 20 minutes | 24; 23 MB | 14; 11 MB |
| Largest log at the end | 43; 53 MB | 29; 29 MB (to minute 57) |

An independent review and this work both found that a disk can prove stale during its catch-up, and that its finished copies still
counted. They now restart.

### Still open

- **The log's peak follows the faults.** At minutes 27 and 54, cell 9 has a partition of two honest members and then a power loss of two. The first third has
  no such pair, so the simulated peak still more than doubles. Not tried: a follower that waits for the returning members' testimony before it writes back.
- **An empty disk copies every peer's forgeries**, since it may have acked any of them. At minute 33 one station reached 57,000 uncertified and 91,000 unsealed
  readings, against 15,000 and 48,000 at its peers, and still had 48,000 uncertified ones five minutes later. That probably explains the 84,000 and 87,000 above.
- **A catch-up competes with the backlog on narrow uplinks.** After a blackout of a cell with an injector, its six honest members needed 14 to 99 s and 0.2 to 1 MB each,
  against 23 to 118 s before. A rehearsal of `basin-everything` on the link profiles took 200 to 273 s before these changes, and was not repeated.

A real soak of these changes stopped after 13 minutes without a report, probably because it was killed. None has finished.
