# The goals on slow links, and what release 0.2 reached

[seen-within-30-s.md](seen-within-30-s.md) has the next release. The figures here are from commit 2ab3e93, except for the run on seven machines, which predates
the sensor's last changes.

| Figure | Floor | Target | Outcome |
|---|---|---|---|
| Verified within 60 s, one station per cell off or wiped | 99.9% | 99.99% | Met on cellular and narrow, where a run is too small to show the target. On satellite one run of three **misses the floor** |
| The same at 300 stations, with radio loss and faulty stations | 99% | 99.9% | **Floor missed** |
| Two members dead and a third 2.5 or 4 s late | 99% | 99.9% | Met, at 114295a |
| A fivefold burst | 99% | 99.9% | Met |
| Ack p99: cellular catch-up; satellite | 4 s; 8 s | 2 s; 5 s | Target met; floor met |
| Ack p99 with a satellite member, against none | 1.5 | 1.1 | Floor met, in the simulator |
| Catch-up on narrow: 60 s; 14 hours | 30 s; 10 min | 10 s; 4 min | Met; met in the simulator |
| Catch-up bytes over what was lacking | 2 | 1.3 | Met in the simulator |
| Backhaul bytes per reading on cellular | 400 | 250 | Met |
| Written by a station | 25 KB/s | 12 KB/s | Floor met |
| `query --all`; its bytes per row | 30 s; 150 | 10 s; 60 | Met |
| CPU of 300 stations; memory with hourly seals | 1.0; 35 MB | 0.6; 24 MB | Floors met, targets **missed**: [real-load-cost.md](real-load-cost.md) |
| Readings per CPU-second at saturation, against 928b440 | 0.9 | | Met with single readings, **missed** batched: [notary-speed.md](notary-speed.md) |
| Greedy readers do not lower the first row | | | Saves are unaffected, but another reader is delayed: **missed** |

[The save path](save-path-on-slow-links.md), [the uplink](uplink.md) and [catch-up](catch-up.md) have the attempts.

## The basin on mixed links

`basin-field.toml` had an ack p99 of 24 to 25 s and a verification p99 of 66 to 80 s. The same radio loss and share of faulty stations without link limits
(`basin-faulty-stations.toml`) gives 8 s and 46 s, and mixed links without radio loss give 4 s and 46 s at 14 stations. So it takes both to miss. A reading can need a witness that is sent
40 s later, which leaves little time for a gap report and a retransmission over a satellite link. That explanation is not confirmed by a trace.
Parity blocks would save that round trip, and are not built.

## Regressions that were found last

`basin-slow-backhaul.toml` has an ack p99 of 4.6 s for sensors that hear a healthy relay, against 0.5 s in release 0.1.0 and an expectation of 2 s. An open-loop overload of one cell
left 298 of 5.5 million acked readings unverified. Neither is traced.

`pastnet bench` does not end under libfaketime any more, so the hourly memory was read from `/proc`. The cause is not known.


## The figures of release 0.2.0 that were not measured again

Without a fault; two runs each, and one on narrow:

| Figure | cellular | narrow | satellite |
|---|---|---|---|
| Verified within 60 s | 100% | 100% | 100% |
| Ack p99, s | 1.6 | 2.3 | 6.1 to 6.2 |
| Backhaul bytes per reading | 219 | 230 | 291 to 294 |
| Written by a station, KB/s | 12.7 | 13.2 | 18 |
| `query --all` of the four minutes, s | 2.1 | 4.4 | 12 to 14 |
| Its bytes per row | 14 | 16 | 23 |

In every run of this release all 44,784 readings were acked, and `query --all` returned each as verified with its exact value. Seven hops of a 16-byte
block, 112 bytes, are the lower limit for the backhaul. `fleet` spreads its sensors' first and last frames; sensors that start at
one instant have a higher ack p99.

| Other conditions | Result |
|---|---|
| `pastnet scenario scenarios/basin-field.toml`: 300 stations on all three profiles, 10% radio loss, 15 stations dead, slow or hostile; two runs | 96.3 and 97.7% within 60 s, p99 80 and 66 s. Of 942,000 readings none was lost or wrong, and 38 and 19 had not verified at the end |
| `measure.py --profile narrow --greedy-readers 12`; one run | All readings acked and verified, ack p99 3.1 s. The polls take 14 s, so they see only 51% in time |
| `scenarios/cell-burst.toml`: five times the load for two minutes, in phase, on cellular; one run | 100% of 62,385; ack p99 3.7 s |
| `scenarios/basin-night.toml`: a third of the stations, all marked unreliable, go dark; one run | 100% of 712,578 |
| One cell on seven machines, cellular with an MTU of 1,500, one station off for 60 s and wiped; `tests/field/observer.py`, one run | 100% of 1,692; ack p99 3.8 s; catch-up 6.3 s |

With hourly seals, a station had 37 MB after one hour and 44 MB after two. The sections below are those of release 0.1.0.

These have not been measured on the present release. They are the median (range) of three runs on 32-core machines unless stated, and runs marked
*shared* had other work on the machine.

### Separate machines

32 four-core VMs, whose speeds differ by up to two times and whose network tunnels use their own cores. Each runs `up` for its stations
and `fleet --shard I/N`.

| Load | Result |
|---|---|
| 1,000 stations, 1,000,000 sensors, `--duration 120s`, a seal every minute; one run | 100,000 readings/s. All 12,000,000 were acked, and `query --all` returned them as verified. Verification latency is not measured |
| 7 stations per machine, `--saturate 8000 --duration 20s`, as one deployment; three runs | 696,000 to 736,000 readings/s |
| The same as eight deployments of 4 machines, alternating | 821,000 to 971,000 readings/s in all |

Capacity is 76 to 85% linear from 4 to 32 machines, so the target of 90% is **missed**; `journal/scaling.md` has the breakdown.

### Peers

`benchmarks/peers/compare.py --duration 15`: readings per server CPU-second, of one cell of 7 stations and of
3 replicas of each peer, alternating on the same 8 cores. The peers keep three copies and do not notarize, and
PostgreSQL's table has no index. [The script's README](../benchmarks/peers/README.md) has the setup.

| Workload | pastnet | PostgreSQL 18.6 | etcd 3.4.16 | Ratio to the best peer |
|---|---|---|---|---|
| 4,000 readings/s | 9,124 (8,578-9,314) | 5,172 (5,034-5,195) | 2,588 (2,522-2,679) | 1.8 |
| Saturated, one reading per request | 55,197 (53,179-56,276) | 5,379 (5,027-5,977) | 7,375 (7,284-7,437) | 7.5 (target 10: **missed**) |
| Saturated, 100 per request | 116,740 (115,850-127,312) | 157,404 (148,157-172,020) | 15,516 (15,393-15,696) | 0.74 (target 2: **missed**) |

### Other paths

`benchmarks/operations.sh`: 300 stations after two minutes at 4,000 readings/s; *shared*, one run.

| Path | Seconds |
|---|---|
| `init`, 40,000 sensors; 1,000,000 sensors and 1,000 stations | 2.3; 18 |
| `up`, empty; with data | 1.3; 9.5 |
| `down` | 0.6 |
| `status` | 0.6 |
| Restart of one station until it serves | 1.6 |
| Catch-up from an empty disk | 2.5 |
| `query` of one sensor; of all sensors (490,000 rows) | 0.4; 5.2 |

`python3 benchmarks/queries.py --days 3650`: one cell with ten years of hourly seals, under 400
readings/s, through the command line; *shared*, three runs.

| Path | Time |
|---|---|
| One sealed reading, p50 / p99 | 17 / 20 ms |
| One day, p50 / p99 | 38 / 63 ms |
| One sensor-year (3.15 million rows): CSV; JSON Lines; Parquet | 1.7 to 2.6 s; 1.6 to 3.2 s; 2.7 to 2.8 s |
| Ten years, in 70 MB | 19 to 22 s |
| `declare` until tainted, against ten years or for 1,000 sensors | 1.1 s |

Year-long queries and declarations about double the ack p99.
