# The independent promise check

The simulator's checker was written together with its workloads, and drives the library. So a separate model instance, which had
written none of the system, listed the promises from the brief, the README and `docs/`, and wrote `tests/promises/`. It uses only
the public commands and the HTTP API. Of the simulator it read only the history format, to check hostile runs too.

## Promises and rules

| Promise | Rule |
|---|---|
| An acked reading survives crashes, restarts, lost disks and the loss of all stations at once | `durability`: every successful answer has every reading acked before it began, thieves' included |
| A verified reading has exactly the sensor's index, timestamp and values | `authenticity` |
| Stolen state rewrites nothing, and dates nothing in an erased key period | `forward_security` |
| Verified indices increase and timestamps never decrease, over all readers and all time | `ordering` |
| A declaration taints from T on | `taint`, with no delay allowed, as `docs/querying.md` states; the brief allows 60 s |
| A reading verified before T stays verified, through seals, repair and replacement | `stability` |
| A verdict may be pending but is never wrong | `quorum`: no success, verdict or ack without one; `soundness`: every taint and conflict has a cause |
| `received_at` and `clock_error_ms` are true bounds | `time_bounds`; one side only for the clock error |
| Rows are in range and in index order | `shape` |
| Stations catch up unaided, and every reading gets its verdict | `liveness`, `crash` |
| The gateway and exhibits give the rows of `query`; an exhibit verifies, also after replacements | All rules apply to all three; `exhibit` |

Not checked here: forward security of station keys, secrecy of witnesses, bounded memory, latency, SensorThings, Parquet, the
archive, and `recover-cell`. SIGKILL keeps unsynced writes, and the recorder cuts no link, so power loss and partitions come only
from the scenario. Its thieves run unmodified copies, which fork but do not backdate; backdating comes from the scenario too.

## Method

`record.py` runs 300 stations and 40,000 sensors for 240 s at 4,000 readings/s, 30% of them from 3% of the sensors, with 2% radio
loss and a seal every 30 s. In each round every cell suffers one fault: two stations are killed, paused, emptied, rolled back or
corrupted, or three are stopped. Once all stations are killed before the faulty ones have recovered, and once the fleet is killed.
Two stations are declared and replaced while another member is dead. 48 sensors are copied and run beside the original.
Later runs also roll back `keys/` with `data/`, kill stations during catch-up, and restart all before the final query.

`check.py --mutations` alters a passing record in 24 ways (22 before the last repeat), and requires the matching rule to report each.

## Runs

All on one 32-core virtual machine shared with other work, pinned to 8 cores.

| | First | Repeat, `5ade33d` | Final, `f79a209` | First hostile | Final hostile, `f79a209` |
|---|---|---|---|---|---|
| Cell faults | 294 | 462 | 378 | scenario | scenario |
| Readings taken | 938,588 | 945,040 | 934,946 | 941,840 | 964,053 |
| Readings acked | 938,561 | 945,040 | 934,946 | 936,589 | 964,025 |
| Rows checked | 3,889,011 | 3,723,970 | 3,488,943 | 9,650,899 | 8,470,243 |
| Lookups of acked readings | 3,841,043 | 3,681,199 | 3,464,559 | 5,884,518 | 6,011,824 |
| Lookups of verified readings | 2,578,541 | 2,406,097 | 2,216,395 | 4,527,930 | 3,448,394 |
| Answers for one sensor, without a quorum | 5,170 | 4,246 | 4,486 | 18,563 | 15,020 |
| Sensor declarations | 86 | 86 | 84 | 106 | 106 |
| Forged readings | 3,627 | 5,319 | 3,331 | 4,496 | 6,741 |
| Of those, verified while undeclared | 1,843 | 3,199 | 1,784 | 2,679 | 3,903 |
| Exhibits verified | 266 | 290 | 237 | none | none |
| Violations | 27, `liveness` | 0 | 0 | 0 under the present rules | 0 |

The hostile runs are `check.py` over the history of `scenarios/basin-everything.toml`. Under the first rules, the first one had
378 `soundness`, 115 `shape` and 5,034 `liveness` reports; the findings explain them. Its jams, partitions and blackout left 81.6%
of honest readings verified within 60 s, and 92.1% in the final run.

A denser run, with 98 stations, 8,000 sensors, 322 cell faults in 150 s and a seal every 4 s, took 119,417 readings and had no
violation. `.ci/checks/promises.sh` runs 21 stations, and took 85 s on 2 cores.

## Findings

| Finding | Evidence | Change |
|---|---|---|
| `fleet` lost `acked` events when killed: it stored the state, which lacks acked readings, before it wrote the history | First run: 27 readings of 3 sensors were never reported acked | The history is written first |
| An exhibit of a future range said "complete only until" that future time | `exhibit --from 2030-…` | It says that no part is complete |
| `received_at` of a verified row can rise between queries when stations are captured | 197 rows in `capture.toml`, 3,595 in the first hostile run; 1 s in those inspected | Documented. It never passed the first `verified` answer, so no verdict changed |
| With captured stations, a verified row can have an `unverifiable` copy with the same index, timestamp and values | 76 in the first hostile run's final answers | Documented: filter on `verdict` |
| Sensors with a full buffer evict unacked readings that have custody receipts | First hostile run: 4,999 arrived without an ack; 19 of 2 sensors were lost, and left 16 others pending, 4 of them acked | None: a documented limit, and no acked reading was lost |
| "All files have mode 0600" was false for locks, logs and the archive | `find` | The manual is corrected; their directories have mode 0700 |

Three of the checker's first rules were stricter than any promise, and were replaced after they failed. `received_at` had to
be monotonic; it must now stay before the first `verified` answer, and before any T under which the row was verified. No two rows
could be equal and no genuine values could be a `conflict`; that now holds unless a certified row stands beside the copy. Every
reading had to be acked; that still holds for `record.py`, but a scenario may evict. [checker-review.md](checker-review.md) narrowed all three.

## Repeat after the replacement fence and the speed work

A further model instance that wrote none of the system listed the promises again, and found every one that a client can observe
covered by the rules above, except one: an exhibit still verifies under later records. Every exhibit is now verified a second time
at the end, with the final registry unless one of its sensors was declared, and 50 sensors are read around each replacement.

One run each, with the release binary of `27d16be`. The local ones were pinned to 16 cores of the shared machine; the others are
described in [separate-machines.md](separate-machines.md). Both hostile runs also passed the scenario's own checker.

| | `record.py` | Hostile | `record.py`, 8 machines | Hostile, 8 machines |
|---|---|---|---|---|
| Faults | 504 in cells, 2 blackouts | scenario | 4 power losses, 3 partitions | scenario, 2 power losses, 3 partitions |
| Stations replaced | 2 | 1 | 2 | 0 |
| Readings taken | 944,672 | 968,368 | 947,031 | 972,721 |
| Readings acked | 944,672 | 968,297 | 947,031 | 972,693 |
| Rows checked | 4,115,661 | 8,797,976 | 4,337,925 | 8,612,104 |
| Lookups of acked readings | 4,047,855 | 6,176,592 | 4,276,026 | 5,835,691 |
| Lookups of verified readings | 2,664,876 | 3,565,710 | 2,819,354 | 3,435,228 |
| Of those, with a later `received_at` than at first | 0 | 3,540 | 15 | 4,767 |
| Answers for one sensor, without a quorum | 5,948 | 13,456 | 1,806 | 17,239 |
| Sensor declarations | 93 | 106 | 99 | 106 |
| Tainted rows | 153,871 | 70,520 | 253,509 | 78,923 |
| Forged readings | 4,609 | 7,313 | 5,716 | 7,298 |
| Of those, verified while undeclared | 2,868 | 4,786 | 3,775 | 4,696 |
| Exhibits; of those, verified under the final registry | 333; 237 | none | 578; 412 | none |
| Violations | 295 `soundness`, then 0 under the corrected rule | 0 | 0 | 0 |

**The 295 reports were the checker's fault.** They were `conflict` rows of genuine readings of 11 stolen sensors, each one or two
indices after the last reading of its thief. A thief that shuts down emits closing blocks, which verify but have no row and no history
event. The second verifier, run on an exhibit of that record, showed verified closing blocks at exactly the two indices. The rule had
been narrowed since the last full run, and the small run in CI did not meet the case. It now accepts a conflict at the six closing
indices of that sensor's thief, and a new mutation puts one just before them. The same record was checked again; no run was repeated.
A rehearsal on separate machines, with an earlier binary, had 365 `soundness` reports under the old rule and none under the new.

Each hostile run lost 18 unacked readings, none of a sensor that could finish. In the local one they were inspected, and all belong
to destroyed sensors. `received_at` also rose in 15 rows of a run without a captured station, within the
documented bound.

## Repeat after conflicts left memory

Another model instance that wrote none of the system listed the promises again. The rules covered all that a client can observe, but
the runs had three gaps, now closed:

- `check.py --outages` applies the `quorum` rule to faults from outside, for acks and reads separately.
- Two captured stations are replaced during the hostile run on separate machines.
- Stations archive conflicts. `record.py` lowers `min_archived_conflicts` to 1 or 20 at about three quarters of them; the hostile runs
  reach the default. Two new mutations omit an acked fork and answer during an outage.

One run each, with the release binary of `886296f`. The local ones shared the machine with a soak, at a load average of up to 760.
No rule was loosened and no run repeated. Both hostile runs also passed the scenario's own checker.

| | `record.py` | Hostile | `record.py`, 8 machines | Hostile, 8 machines |
|---|---|---|---|---|
| Faults | 252 in cells, 2 blackouts | scenario | 4 power losses, 3 partitions | scenario, 2 power losses, 3 partitions |
| Stations replaced | 2 | 1 | 2 | 2 |
| Unsigned segments at the end | 850 | 281 | 494 | 92 |
| Readings taken | 946,288 | 972,552 | 947,002 | 972,164 |
| Readings acked | 946,288 | 972,332 | 947,002 | 971,915 |
| Readings ever verified | 941,151 | 976,886 | 942,788 | 973,304 |
| Rows checked | 3,743,828 | 7,693,685 | 4,256,696 | 8,082,336 |
| Lookups of acked readings | 3,719,358 | 5,538,577 | 4,173,978 | 5,436,634 |
| Of those, found as a `conflict` | 14,010 | 889 | 39,734 | 967 |
| Lookups of verified readings | 2,436,461 | 3,032,250 | 2,759,858 | 3,227,284 |
| Of those, with a later `received_at` than at first | 0 | 3,539 | 0 | 7,677 |
| Answers for one sensor, without a quorum | 2,576 | 14,830 | 3,487 | 116,902 |
| Readings taken without a quorum, once per outage | 70,743 | not tracked | 132,681 | 89,981 |
| Sensor declarations | 85 | 106 | 95 | 106 |
| Tainted rows | 80,520 | 64,441 | 236,542 | 54,352 |
| Forged readings | 2,675 | 7,288 | 6,609 | 7,310 |
| Of those, verified while undeclared | 1,270 | 4,910 | 4,339 | 1,913 |
| Exhibits; of those, verified under the final registry | 219; 171 | none | 461; 335 | none |
| Mutations detected | 24 | 24 | 24 | 24 |
| Violations | 0 | 0 | 0 | 0 |

The hostile runs lost 41 and 21 unacked readings. All but 3 belong to sensors that could not finish. Those 3 were evicted from a full
buffer, and left 18 neighbours pending.

**The lookups did reach the unsigned segments.** After the first run its stations were started twice more. With their files, `query --all`
had every acked reading; with every unsigned segment deleted, it lacked 1,425. No station noticed the deletion, which
[sealing.md](../docs/internals/sealing.md) now states. The run itself had corrupted three such files and deleted one, and one was replaced by a recopy.

**Review before the runs.** The same instance read every change since `06bbf79`, and confirmed six defects with failing tests: four around
the archived conflicts, and two in their first fix. [soak.md](soak.md) lists them. All were fixed before the runs. The rehearsals passed
on a binary that still had the first four, so random faults did not find them.

## Repeat after the late write-back

Another model instance that wrote none of the system repeated the four runs once each, with the release binary of `99dfd3b` and unchanged
rules. The local ones shared the machine with two soaks, at a load average of up to 750. Both hostile runs also passed the scenario's own checker.

| | `record.py` | Hostile | `record.py`, 8 machines | Hostile, 8 machines |
|---|---|---|---|---|
| Faults | 378 in cells, 2 blackouts | scenario | 4 power losses, 3 partitions | scenario, 2 power losses, 3 partitions |
| Stations replaced | 2 | 1 | 2 | 2 |
| Readings taken | 948,228 | 972,482 | 947,074 | 972,496 |
| Readings acked | 948,228 | 972,424 | 947,074 | 972,100 |
| Rows checked | 3,948,312 | 8,141,532 | 4,318,031 | 8,645,558 |
| Lookups of acked readings | 3,919,932 | 5,645,273 | 4,260,960 | 5,798,728 |
| Lookups of verified readings | 2,589,741 | 3,045,203 | 2,826,760 | 3,713,859 |
| Of those, with a later `received_at` than at first | 0 | 2,469 | 0 | 3,740 |
| Answers for one sensor, without a quorum | 3,145 | 19,745 | 5,639 | 113,710 |
| Readings taken without a quorum, once per outage | 84,517 | not tracked | 140,666 | 96,101 |
| Sensor declarations | 88 | 106 | 96 | 106 |
| Tainted rows | 110,140 | 72,243 | 225,834 | 98,638 |
| Forged readings | 3,298 | 7,300 | 4,438 | 7,341 |
| Of those, verified while undeclared | 1,770 | 4,728 | 2,644 | 4,223 |
| Exhibits; of those, verified under the final registry | 285; 208 | none | 574; 405 | none |
| Mutations detected | 24 | 24 | 24 | 24 |
| Violations | 0 | 0 | 0 | 0 |

The hostile runs lost 19 and 48 unacked readings. 30 of the 48 were evicted from full buffers, and left 20 neighbours pending; the others
belong to sensors that could not finish.

**No reading expires in four minutes,** so these runs do not reach the new code. It was reviewed, and compared with its parent against mock
stations: 12,000 reads each, with two captured stations that list random certificates in every summary, and no exchange of expired ones.

| Reads | Before | `99dfd3b` |
|---|---|---|
| In which a verified reading lost its verdict | 0 | 0 |
| That show a reading older than `witness_retention` as `pending` | 4,119 | 442 |
| Without a quorum | 176 | 169 |

**The failed reads are an older defect.** A certificate that `q` slots list at the first quorum is awaited, but never written back. If three
honest stations hold it, two captured ones can list it, keep the write-back open by omitting another certificate, and then omit it too. The page has no
quorum although five honest stations answer, and a directed test failed on each of three attempts. A trial change that writes such a certificate back when
it becomes unstable left none of the 12,000 reads failing.

## Repeat after the last two reader fixes

`457979a` made that change, and `c75337a` fetches a seal whose leaf other evidence shares. One more model instance that wrote none of the system
read both, found no path to a wrong verdict, and repeated the four runs once each, with the release binary of `c75337a` and unchanged rules.
Three runs on `457979a` were stopped unchecked when the second fix followed. The local ones shared the machine, at a load average of up to 760.
Both hostile runs also passed the scenario's own checker.

| | `record.py` | Hostile | `record.py`, 8 machines | Hostile, 8 machines |
|---|---|---|---|---|
| Faults | 252 in cells, 2 blackouts | scenario | 4 power losses, 3 partitions | scenario, 2 power losses, 3 partitions |
| Stations replaced | 2 | 1 | 2 | 2 |
| Readings taken | 947,135 | 972,480 | 945,976 | 972,495 |
| Readings acked | 947,135 | 972,445 | 945,976 | 971,673 |
| Rows checked | 3,644,738 | 9,234,176 | 4,144,794 | 7,723,545 |
| Lookups of acked readings | 3,617,787 | 6,458,511 | 4,089,591 | 5,073,543 |
| Lookups of verified readings | 2,341,913 | 4,014,646 | 2,705,196 | 2,968,965 |
| Of those, with a later `received_at` than at first | 0 | 2,974 | 0 | 2,557 |
| Answers for one sensor, without a quorum | 3,004 | 12,612 | 5,174 | 110,709 |
| Readings taken without a quorum, once per outage | 70,787 | not tracked | 147,707 | 111,972 |
| Sensor declarations | 86 | 106 | 87 | 106 |
| Tainted rows | 90,404 | 90,541 | 192,310 | 66,448 |
| Forged readings | 2,756 | 7,331 | 4,492 | 7,317 |
| Of those, verified while undeclared | 1,359 | 4,618 | 2,035 | 4,349 |
| Exhibits; of those, verified under the final registry | 227; 161 | none | 500; 359 | none |
| Mutations detected | 24 | 24 | 24 | 24 |
| Violations | 0 | 0 | 0 | 0 |

The hostile runs lost 19 and 69 unacked readings. 39 of the 69 were evicted from full buffers, and left 92 neighbours pending; the others
belong to sensors that could not finish.

**These runs show no regression; they do not show that the fixes work.** Both defects made a read fail, and no rule forbids a failed read
before the final query. The evidence for the fixes is their directed tests ([reader.md](reader.md)).

## Repeat for release 0.2.0

A model instance that wrote none of the system listed the promises again. These were new, or had been checked only in the simulator:

| Promise | Rule, and what the recorder does |
|---|---|
| Under the same records a reading has one verdict, in every range and interface | `one_verdict`, now also over the replica, the change feed and readers with the first registry |
| A reading beyond the delivery limit or the end of service is not verified | `deadline`, `soundness`. The limit is 60 s, so that outages pass it. Running sensors are retired, and a third of them reinstated |
| Only a certified row has a `value`, and default output omits only refuted rows of undeclared sensors | `invention`; `durability` over default output |
| A cumulative ack covers only saved readings | `durability`, `quorum`. Sensors ask for the default one ack per 27 samples, and after their restart for one per 4 |
| A sensor's own clock is never used | `time_bounds`. The sensors restart an hour behind or a year ahead |
| A cell declares a cloned sensor, and no other | `missed_alarm` for two acked and refuted windows; `false_alarm`; `taint` from 60 s after its time |
| The replica misses nothing as of `Pastnet-As-Of`, and applies a declaration within 5 s | All rules, as of that time; `freshness`: the proof is at most 5 s and a lease old |
| A damaged, restored or deleted replica changes no answer | The same, after each of those; `summary` compares every sensor's count with the final rows |
| The change feed keeps a copy current | The copy counts as a complete answer whenever `has_more` is false |
| An exhibit names no other sensor and no station, and passes only if whole and current | `disclosure`; `exhibit`: without one row it is rejected, and if it passes under the last records its verified rows count as a new answer |
| Every range can be read after the faults | `liveness`: eight ranges of all sensors, and each cell through the gateway |

The recorder had asked the gateway only for `all_rows=true`, which bypasses the replica. There are now 43 mutations.

Not checked here: tamper declarations, LoRa, totals, the archive, SensorThings, Parquet, `recover-cell`, and expiry, which takes 180 days.
The thieves of `record.py` must first obtain the time, so they now lose most forks to the original; the hostile run has the verified forgeries.

### Findings of the rehearsals

| Finding | Evidence | Change |
|---|---|---|
| The change feed reported a current copy while a declared sensor's rows awaited a quorum read | It lacked acked readings, and on separate machines kept rows `verified` that an acknowledged declaration had tainted | `c907642` |
| A range that cut an uncertified seal could never be read, which also stopped the archive's checkpoints | The gateway's log, and 6 cells in two runs. No rule had required a ranged read to succeed | `b2f07e0`, which was found independently. The same data was then readable |
| A 1 s sensor got no ack for 125 s, although its cell was acking for 56 s of them | 56 and 176 blocks were evicted from full buffers, on separate machines | A fast sensor's backoff ends at 4 s instead of 17 s. The final run evicted none |
| `up` does not start a process whose predecessor is still exiting, and waits until its timeout | Once, because the recorder's wait for a killed process missed threads: 1 in 268 trials | The recorder counts the threads. `up` is unchanged |
| Conflicts of stolen sensors had no cause that the checker knew | 440 `soundness` reports of 4 sensors. A stalled thief dates its closing blocks up to 30 s after its last reading, and they refute the original's higher indices | The checker's fault. It accepts such a row only if dated before that thief's exit; a mutation tests the boundary, and a second instance reviewed it. Two of the three records were checked again, and had no such report |

### Final runs

One run each, with the release binary of `2ab3e93`: 300 stations and 40,000 sensors for 240 s. The first two had an 8-core machine each.
The hostile run is `basin-everything.toml` with a delivery limit of 60 s.

The third had seven 2-core hosts, which were at 100% CPU in a rehearsal, and an 8-core client. Each host's packets had a delay of 100 ms and 1% loss, and one host's
1,100 ms and 2%. Hosts were capped at 43 stations' share of the cellular, narrow or satellite rate, so one station could use more than its own. The faults were
power loss of one host, a 3:4 partition, power loss of all, a one-way partition, a cut-off client, and a last power loss of all, each under the `quorum` rule.
The links were unlimited from then on: in a rehearsal, `query --all` took 171 s over them.

| | `record.py` | Hostile | `record.py`, 8 machines |
|---|---|---|---|
| Faults | 336 in cells, 2 blackouts, 4 of the replica | scenario | 3 power losses, 3 partitions, 4 of the replica |
| Stations replaced | 2 | 1 | 2 |
| Readings taken | 875,335 | 932,429 | 874,723 |
| Readings acked | 875,335 | 932,207 | 874,723 |
| Rows checked | 4,832,443 | 8,022,130 | 5,042,279 |
| Lookups of acked readings | 4,621,494 | 4,899,519 | 4,953,386 |
| Lookups of verified readings | 3,625,439 | 4,181,967 | 3,802,425 |
| Answers for one sensor, without a quorum | 3,608 | 13,637 | 2,962 |
| Readings taken without a quorum, once per outage | 97,880 | not tracked | 114,004 |
| Sensor declarations; of those, by a cell | 116; 48 | 114; 8 | 111; 51 |
| Finally `late`; `retired`; `clock_unknown` | 551; 428; 18 | 29,428; 0; 224 | 15,112; 133; 12,452 |
| Forged readings; of those, verified while undeclared | 1,251; 34 | 7,309; 4,713 | 956; 24 |
| Exhibits; of those, accepted under the last records | 101; 101 | none | 121; 120 |
| Mutations detected | 43 | not run | not run |
| Violations | 0 | **31 `liveness`** | **1 `liveness`, 1 `crash`** |

No run had a wrong verdict or lost an acked reading. Mutations need a record that passes. No rule was loosened and no run repeated.

**The gateway did not start with a damaged replica.** Byte 18 of one SQLite file, the write version, had been inverted, which makes the file
read-only. That error did not count as damage. Both reports of the third run are this event. `bef8566` fixes it, with a test that inverts each
byte of the header. The full runs were not repeated after it.

**Readings beyond the delivery limit stayed `pending`.** 22 certified readings, nearly all with a receive time 60 to 167 s after their timestamp, were still
`awaiting_witnesses` four to five seal intervals later. Their three cells each had a captured station that lies about times and proposes hostile
seals. The scenario's own checker failed on them too. The cause was not found in this check. The other 9 reports match the 9 rows that were `pending` with `no_quorum`,
which [verdicts.md](../docs/spec/verdicts.md#limits) allows and this checker does not. With the default limit, which no reading reaches, `basin-everything.toml` on a mix of the link
profiles and `basin-field.toml` had passed both checkers at `fb63222`. A rerun at `3736bb0`, which keeps sealing beside split readings, still had 23 such reports and no other violation.
The run on one machine was also repeated there: no violation in 6.8 million rows, and all 43 mutations detected.

**1.4% of the third run's readings are `clock_unknown` for good.** All 40,000 sensors restarted at once, on slow links, shortly before two partitions. That breaks no
promise, but a sensor that cannot obtain the time takes readings that never verify.

## Repeat for release 0.3.0

A model instance that wrote none of the system read the protocol changes since 0.2.0, listed the promises again, and found those that a
client can observe covered by the rules above. It then made one run of each kind with the release binary of `d8fd474`, on a shared machine at a load
average of up to about 150. No rule was changed and no run repeated.

- `record.py`, with its defaults and pinned to 8 cores: 300 stations and 40,000 sensors for 240 s. It had 210 faults in cells, 2 blackouts,
  2 replacements, a killed fleet, and a corrupted and a restored replica.
- Hostile: `basin-everything.toml`, simulated with 300 stations and a fifth of the sensors, since the whole took 22 minutes. The whole had run on
  the earlier `6c1ef35`: 966,380 readings, 5,954,260 rows and no violation. Both also passed the scenario's own checker.

| Promise | Evidence | `record.py` | Hostile |
|---|---|---|---|
| An acked reading survives | Readings acked; lookups of them | 833,929; 4,127,269 | 192,586; 603,994 |
| A verified reading is authentic, and in order | Rows; readings ever verified | 4,298,414; 820,652 | 1,620,184; 196,706 |
| Stolen keys rewrite nothing | Forged readings; of those, verified while undeclared | 1,524; 269 | 6,832; 4,234 |
| A declaration taints from T on | Declarations; tainted rows | 93; 52,485 | 112; 77,987 |
| A verified reading stays verified | Lookups of verified readings | 3,266,616 | 459,963 |
| A cell declares a clone, and no other sensor | Declarations by a cell | 50 | 6 |
| No verdict or ack without a quorum | Answers without one; readings taken without one | 5,455; 74,109 | 193; not tracked |
| Deadlines apply from their attested time | Finally `late`; `retired` | 7,629; 233 | none |
| The replica and the feed miss nothing | Requests for `readings`, about half of them with `all_rows`; current copies of the feed; summaries | 1,881; 27; 40,000 | none |
| An exhibit verifies, also under the last records | Exhibits | 42 | none |
| | Violations | 0 | 0 |

All 47 mutations were detected in both records. Not checked: tamper declarations, LoRa, limited links, SensorThings, Parquet and bounded memory.
The runs do not reach the rare failures that `tests/expected-failures.toml` lists, in some of which a verified row is `pending` in one answer.

The scenario reports a `taint seen after` of "never" for 7 of the 106 sensors that it declares. For six, the declaration was withdrawn before a
covered reading had arrived, or before the next query. The seventh took no reading after T.

### Findings of the review

All come from reading the code, and none was reproduced. None gives a wrong `verified`.

| Finding | State |
|---|---|
| A catch-up could omit acked blocks: a page of block ids ended by a count that included duplicates, and then looked complete | Fixed in `1a8bfcb` |
| One captured slot could exhaust a follower's memory with padded testimony, which a single needed leaf kept whole | Fixed in `ce59a1a` |
| One captured slot could list 8 MiB of invented rows in each poll, and the replica stored them for good | Narrowed in `ce59a1a` and `655f16a`. Such a listing is still evaluated if the other slots do not suffice, and a declared sensor's rows are then all stored |
| A reopened range that did not fit in a session stayed `pending` in the API | Fixed in `655f16a` |
| Certified `unverifiable` readings never close their range, so a follower's memory grows with them | Open; [replica.md](../docs/internals/replica.md) states the cost |

## Repeat for release 0.4.0

A model instance that wrote none of the system listed the promises again. One was new: an acknowledged rating, shift or annotation applies in every later
complete answer and exhibit until it is withdrawn, and changes no raw value or verdict. Twelve operators now sign and withdraw such records during the faults.
The rule `series` computes each row's derived value, qualifier and corrected value itself. There are 54 mutations. In a rehearsal the change feed kept stale
derived rows and a withdrawn flag; the gateway's support for these records had not been merged yet.

All runs had 300 real stations and 40,000 sensors for 240 s, on one shared machine. The first two ran at the same time, at a load average above 70.
The hostile runs are `basin-everything.toml` with the profiles `cellular`, `narrow` and `satellite`. `record.py` had unlimited links, 378 faults in cells,
2 blackouts, 2 replacements and 4 faults of the replica.

| Promise | Evidence | `record.py`, `2bc6351` | Hostile, `2bc6351` | Hostile, `14d61da` |
|---|---|---|---|---|
| An acked reading survives | Readings acked; lookups | 878,188; 5,027,978 | 945,768; 2,860,941 | 955,126; 2,944,456 |
| A verified reading is authentic, and in order | Rows | 5,153,322 | 6,482,421 | 6,744,572 |
| Stolen keys rewrite nothing | Forged readings; verified while undeclared | 1,271; 22 | 6,811; 4,177 | 6,847; 4,347 |
| A declaration taints from T on | Declarations; tainted rows | 103; 103,301 | 113; 41,956 | 114; 52,355 |
| A verified reading stays verified | Lookups | 4,010,087 | 1,837,922 | 1,933,188 |
| A cell declares a clone, and no other sensor | Declarations by a cell | 48 | 7 | 8 |
| No verdict without a quorum | Answers without one | 4,314 | 339 | 344 |
| Deadlines apply | Finally `late`; `retired` | 769; 625 | none | none |
| Ratings and annotations apply | Records; withdrawn; rows that they affect | 191; 53; 108,981 | none | none |
| The replica and the feed miss nothing | Current copies of the feed; summaries | 29; 40,000 | none | none |
| An exhibit verifies, and not without a row | Accepted; altered and rejected | 181; 155 | none | none |
| | Violations | 0, and all mutations detected | **About 1,050 `liveness`** | 0 |

**The first hostile run failed.** After the power loss of all stations, one cell needed 264 s until five members had caught up, with 3 to 4 MB for each honest one,
so the final query of its 969 sensors had no quorum. The other reports are pending or unacked readings of nine sensors in a cell that needed 244 s. The first cell had a captured
member that injects candidates, which `3ec6cc0` had just addressed for the soak. The run was repeated once with that fix, and passed both checkers. Four cells
still needed 137 to 163 s and the median 16 s. The repeat did not share the machine with `record.py`, so the gain is not the fix's alone.

In the repeat, 81.8% of honest readings were seen within 60 s, jams and outages included, and 42 unacked ones were lost. The longest time from a declaration to an
answer with a tainted row was 60.2 s. That includes waiting for a reading to taint, and a third of the sensors take one a minute; the case was not inspected.

**Not checked.** The run on separate machines did not take place: its files were not copied to the machines, and their budget ran out while they idled. So this
release has no promise check with real partitions or power cuts. Three later changes to the save path and to seals (`0d80b31`, `7e54338`, `1855709`) are in
none of these runs. Nor are series records with captured stations, meter changes, totals, the summaries of derived variables and the ids in the `rating` column.

### Repeat after the last fixes

Another model instance that wrote none of the system made one run of each kind with the code of `27922e2`, one after the other, with unchanged rules and
the sizes above. `record.py` had 373 faults in cells, 2 blackouts, 2 replacements and 5 faults of the replica. The hostile run had the three link profiles.

| | `record.py` | Hostile |
|---|---|---|
| Readings acked; lookups | 898,337; 5,456,763 | 953,730; 2,833,808 |
| Rows | 5,678,969 | 6,793,246 |
| Forged readings; verified while undeclared | 1,318; 78 | 6,813; 3,430 |
| Declarations; by a cell; tainted rows | 107; 48; 168,749 | 112; 6; 47,256 |
| Lookups of verified readings | 4,369,922 | 1,837,918 |
| Answers without a quorum | 4,238 | 337 |
| Series records; withdrawn; rows that they affect | 162; 32; 129,183 | none |
| Violations | **15,465 `quorum` and 1,447,222 `time_bounds`**; 0 in the corrected record, with all 54 mutations detected | 0, in both checkers |

**The record stated faults that had not happened.** The machine lacked libfaketime, and the dynamic linker only warns of that. So 46 clock jumps were plain restarts
of a cell, recorded as outages, and the restarted fleet's clock was right, although the checker corrected it by an hour. Those 46 `outage` events were removed, the
fleet's offset was set to 0, and the record was checked again. The run was not repeated, so it checks no wrong clock. `record.py` now refuses to run without the library.

**Liveness has little margin.** In the hostile run, catch-ups in cells with an injecting station took up to 210 s; the final queries start 260 s after the blackout.
81.8% of honest readings were seen within 60 s, and 51 unacked ones were lost. A rehearsal at `ab580dc`, at a load average of about 200 and with two further outages,
**failed**: 94 `liveness` reports, 9 in the scenario's checker, and no other violation. Honest members needed up to 273 s to catch up, and one sensor's backlog got its
ack 214 s after later readings. That schedule was not run on the final code.

**Review.** The same instance read the changes to catch-up, acks, seals, write-backs and the disk fault injector, and confirmed one defect with a test. If `keys/` and `data/`
were rolled back together, the disk turned stale during its catch-up, but the copies that it had finished as an intact one still counted. It could then answer without
blocks that it had acked. `a842dd6` fixes that. The review missed that `05f682d` delayed recovery from an outage; a scenario showed it, and it was reverted.

**Not checked.** [Separate machines](separate-machines.md#release-040), and so real partitions and power cuts. Wrong clocks outside the scenario's own faults. Series records
with captured stations, meter changes and totals.

## As a new user

From a fresh clone, with a prebuilt binary: the demo, the README's commands, spreadsheets, and some 45 typical mistakes. These
needed guessing and were fixed:

- `init … | head` panicked on the closed pipe, as could every command that prints.
- A spreadsheet column such as `Interval` was ignored silently, so every sensor got the default period. Ignored columns are listed.
- A missing file and a workbook both gave "cannot read as UTF-8 text".
- An unknown sensor gave no hint that the name was a site, a station or in another letter case.
- A stopped cluster gave no pointer to `status` and `up`.
- `verify` with a mistyped path said "the exhibit is rejected", a wrong fingerprint read like tampering, and nothing said where to
  find the fingerprint. `withdraw` did not say which id it takes.

## Repeat for release 0.5.0

An independent tester (a model instance) recorded 46e1c794 at 300 stations on one machine, with its own recorder and a checker of 45 rules. The faults were kills, pauses,
partitions, lost disks and wrong clocks, and two cells had captured members. Each run ended by killing all stations and erasing two disks of each cell.

| Sensors | Duration | Faults | Readings, all acked | Lost, or with a wrong verdict |
|---|---|---|---|---|
| 6,000 | 110 s | 88 | 52,233 | 0 |
| 15,000 | 80 s | 130 | 200,279 | 0 |

The rules cover about 65 of the 233 promises. One answer of a gateway had an as-of time that was 43 minutes old, while a member's clock was at 1970; it lacked no acked reading.
The gateway kept a later `received_at` than `query` for 450 and 409 rows (J33). No run had 40,000 sensors or a replacement.
