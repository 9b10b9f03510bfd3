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
