# Fault runs on separate machines

**Setup.** 300 stations on seven 2-core machines, sensors and readers on an eighth: 40,000 sensors, 4,000 uneven readings/s, 10%
radio loss, five captured stations, ten stolen sensors, declarations and a withdrawal, for five minutes. From outside: power loss
of one host, a 3:4 partition for 35 s, power loss of all hosts, a one-way partition, the readers cut off from four hosts, and
another power loss. The hosts ran at 96 to 100% CPU.

**First run: failed.** Four readings of one sensor had been verified and came back `pending (awaiting_witnesses)` from the final
query, which claimed to be complete. They verified again minutes later, after a seal.

**Cause** (inferred from the code, then reproduced against mock stations). The cell had two captured stations that injected forged blocks
and omitted rows. Three honest notaries listed the certificate. With the two hostile summaries they formed a quorum for the page,
so the reader did not shorten it. The other two honest notaries held more of them, had ended their summaries earlier, and so never
counted and never got the write-back. The reader then gave up silently.

**Why no test had seen it.** The checker counted a verified reading that turned pending in a complete query, 45 times in this run,
but reported it only in the final query. That tolerance is gone: any such row is a violation.

**Fix.** While a write-back is open, the page shrinks to the longest shorter summary. If none is left, the page has no quorum and the
query fails. Both cases have a test that fails on the old reader.

The fix was incomplete. Under the stricter checker 0.6% of simulator seeds failed, through two more paths: a captured slot that
omits a certificate after the write-back, and a reading that was tainted or compromised at the first quorum. See `seed-runs.md`.

**Second run (957919c): passed.** The same workload and faults, but on 4-core hosts, so it had more CPU than the first. 1,195,373
readings were taken and all verified, with 0 violations in 7.3 million rows; 93.6% verified within 60 s, the outages included.

## Repeat at `27d16be`

Seven 4-core hosts with 42 or 43 stations each, and one 8-core client. A cell had up to four members on one host. Power loss dropped
the unsynced writes of the stations' directories. [promise-check.md](promise-check.md) has the counts; no promise was violated.

**`record.py --external`, its first use.** It lacked station replacement, so the successors now run on the client machine while the
retired stations keep running. `--final-delay` leaves time for a last fault before the final query. The two outages of all hosts were
appended to the record as `outage` events, so the `quorum` rule covers those and not the partitions.

| From (s) | For (s) | Fault |
|---|---|---|
| 25 | 20 | Power loss of one host, during the first replacement |
| 60 | 25 | Partition 3:4 |
| 100 | 15 | Power loss of all hosts |
| 138 | 22 | Power loss of one host, during the second replacement; 25 of its stations return with empty disks |
| 175 | 20 | One-way partition 2:5 |
| 205 | 20 | The client is cut off from four hosts |
| 275 | 5 | Power loss of all hosts, after the load and before the final query |

**`basin-everything.toml`,** without its `replace` fault, which needs one machine. On top of its 12 captured stations and its own faults came
a 3:4 partition for 20 s, power loss of one host and later of all, a one-way partition and a cut-off client. Both checkers passed it.
94.8% of honest readings verified within 60 s, the jams and outages included; on one machine it was 94.6%.

**Mistakes in the rehearsal.** Four stations could not bind their ports, because these hosts' ephemeral range includes 20000 and up;
the ports were then reserved. The first plan would have emptied every disk of a host, which held three members of three cells. That is
beyond the fault budget, so one station per cell was emptied instead.

## Repeat at `886296f`

The same machines and nearly the same faults; in the 3:4 partition the client was now on the larger side. No promise was violated, and
[promise-check.md](promise-check.md) has the counts.

**The `quorum` rule covers every fault from outside.** For each fault and cell, an `outage` event forbids acks if no member could reach `q`
slots, and reads if the client could not. A replaced slot counts at both its hosts, a one-way cut counts both ways, and each interval
is shortened by 200 ms at both ends.

| Cells of 42 without acks; without reads | `record.py` | Hostile |
|---|---|---|
| Partition 3:4 | 20; 26 | 19; 25 |
| One-way partition 2:5 | 11; 0 | 12; 0 |
| The client cut off from four hosts | 0; 37 | 0; 37 |
| Power loss of one host | 4; 4 and 2; 2 | 3; 3 |
| Power loss of all hosts | 42; 42, twice | 42; 42 |

**Replacement in the hostile run.** The scenario's own `replace` still needs one machine. Instead `declare` and `replace-station --host`
ran from a copy of the deployment on the client, 15 s and 103 s into the run, for one captured station of each kind. Each took about 6 s,
and the successors caught up on the client in 3.4 s and 1.6 s. In a rehearsal the second one fell into the outages, and succeeded on a
later attempt, after 88 s. 93.5% of honest readings verified within 60 s, the jams and outages included; on one machine it was 93.7%.

## Repeat at `99dfd3b`

Machines of the same sizes, the same kinds of fault and the same `quorum` rule; 30 stations returned with empty disks. No promise was violated, and
[promise-check.md](promise-check.md) has the counts.

| Cells of 42 without acks; without reads | `record.py` | Hostile |
|---|---|---|
| Partition 3:4 | 24; 29 | 19; 26 |
| One-way partition 2:5 | 13; 0 | 13; 0 |
| The client cut off from four hosts | 0; 38 | 0; 38 |
| Power loss of one host | 2; 2 and 1; 1 | 1; 1 |
| Power loss of all hosts | 42; 42, twice | 42; 42 |

All four replacements succeeded on the first attempt. The first of each run took 5 to 6 s; the second ones overlapped outages, and took 25 s and 44 s.
92.1% of the hostile run's honest readings verified within 60 s, the jams and outages included; on one machine it was 94.9%.

## Repeat at `c75337a`

Machines of the same sizes, the same kinds of fault and the same `quorum` rule; 30 stations returned with empty disks. No promise was violated, and
[promise-check.md](promise-check.md) has the counts.

| Cells of 42 without acks; without reads | `record.py` | Hostile |
|---|---|---|
| Partition 3:4 | 23; 28 | 20; 26 |
| One-way partition 2:5 | 14; 0 | 12; 0 |
| The client cut off from four hosts | 0; 38 | 0; 37 |
| Power loss of one host | 4; 4 and 3; 3 | 3; 3 |
| Power loss of all hosts | 42; 42, twice | 42; 42 |

Three replacements succeeded on the first attempt, in 5 to 16 s. The hostile run's second one overlapped two partitions and the scenario's blackout,
and succeeded on the third attempt, after 83 s. 88.3% of that run's honest readings verified within 60 s, the jams and outages included; on one machine it was 93.6%.
The times of the outside faults were chosen anew, so the 88.3% is not comparable with the earlier runs' figures.

## Release 0.4.0

**No promise check ran on separate machines.** The first attempt lacked its files. The second was cancelled before it started, to leave the machines' budget to other runs.

Its scripts were rehearsed on one machine at `ab580dc`: seven `--stations-on` processes on loopback addresses, and `basin-everything.toml` on the three link profiles without
its `replace` fault. One host was killed for 15 s, and all were killed 5 s before the scenario's own blackout. There was no partition, and SIGKILL keeps unsynced writes. That run failed
on `liveness` alone; see [promise-check.md](promise-check.md#repeat-after-the-last-fixes). Its history had 1.5 GB, or 64 MB after `zstd -9 --long=28`.

## Release 0.6.0: the questions

| Question | Why one machine cannot answer it | The smallest cluster that can |
|---|---|---|
| Does every acked reading survive a real power loss under load, with this release's spool, logs and split blocks? Does a partition of a region cause an ack or an answer without a quorum? | A killed process keeps its unsynced writes | Seven hosts, so that one or all of a cell's members can lose power, and one client. Earlier runs saturated hosts with 2 cores, so they get 4, and the client 8 |
| How soon do 300 stations and their gateway show a reading over a real network with an MTU of 1,500? | Loopback has no such MTU, and shares its processors with the readers | The same machines, afterwards |
| Do 1,000 stations carry a million sensors? | Release 0.4.0 saturated 80 cores, and 0.3.0 needed 96 | 14 hosts with 8 cores, and 3 more for eight gateways |

All three were rehearsed on one machine with 21 stations.

## Release 0.6.0: power loss and partitions

At 972e5e4e, `record.py --external` ran 40,000 sensors against 300 stations, with thieves, declarations, ratings, two replacements and a damaged replica. The checker found no violation in 896,626 acked readings
and 6.3 million rows. It was the checker of 8ab6e2ed, which the rehearsal had used. No station logged an error.

| From (s) | For (s) | Fault | Cells of 42 without acks; without reads |
|---|---|---|---|
| 21 | 20 | Power loss of one host | 2; 2 |
| 63 | 28 | Partition 3:4 | 20; 27 |
| 113 | 15 | Power loss of all hosts | 42; 42 |
| 171 | 40 | Two hosts, as a region, are cut off | 12; 13 |
| 276 | 5 | Power loss of all hosts, while the sensors drained | 42; 42 |

The `quorum` rule covered each fault. The delivery limit was 60 s, so 2,409 readings were `late`.

`scenarios/basin-field.toml` then ran on the same machines, with a gateway on the client. Its feed showed all but one of 519,999 scored readings within 60 s, with a p99 of 30.6 s. The gateway peaked at 536 MB.
The sweeps saw 99.9993% of 938,422 in time, with a p99 of 31.5 s, and every reading verified.

## Release 0.6.0: a million sensors

At 972e5e4e without link-time optimization, 1,000 stations and the sensors ran on 14 machines with 8 cores, and eight gateways on three more. Four sampled hosts were 44 to 75% busy.
In 270 s the sensors took 27,000,772 readings. Every one was acked, and no sample was skipped. The sample by prefix covers every station: all of its 207,550 scored readings were seen within 60 s,
with a p99 of 27.8 s and a maximum of 39.2 s. A gateway used 0.55 to 1.8 cores and up to 2.0 GB. It is one run, and no checker read the other readings back.

Both clusters together took 31 core-hours.
