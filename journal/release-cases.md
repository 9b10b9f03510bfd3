# The bug cases before release 0.6.0

`.ci/extended` had never run, and 0.6.0 redesigned counters, sites, the spool, the feed and the file readers. So every case on real processes ran before the release: those of `tests/known_bugs/`,
and the 162 scripts with which independent testers (model instances) had reproduced the bugs of 0.4.0. The machine's 32 cores had a load of 50 to 400, so no time here is a figure.

## The cases of this repository

Of 54 cases of fixed bugs, 52 passed at first. A second run of all 54, after their helpers were merged, failed two others.

| Case | What happened | Decision |
|---|---|---|
| `gateway-keeps-void-rows-verified` | In 2 of 10 runs, a running gateway called 3 to 6 readings `notaries_compromised` that `query` verified. The verdict of `query` itself depended on its range | [A bug](bugs/bug-kept-testimony-of-a-neighbor.md), now fixed. The case is as before |
| `records-by-id-need-new-verifier` | The verifier of 0.4.0 could not read a replacement's record of version 7, so it exited with 4 also under the records for an exhibit's path | Wrongly taken for outdated, and adapted. Such a record also broke the upgrade cell by cell, and a replacement before `migrate` now has no inheritance. The case has its earlier expectations again |
| `operator-clock-orders-records` | A command of 0.4.0 cannot read the present stations' responses | Its setup was outdated. The cell now runs 0.4.0 until the future-dated revocation is stored |
| `first-reading-under-radio-loss` | At 25% loss, 1 of 900 sensors was still exchanging its five rekey messages when the fleet's 70 s ended, and `fleet` failed. That sensor had taken no reading | Its setup was wrong. It now waits until every sensor has taken 7 readings, as each did in 70 s, and checks twice as many |

Every case of an open bug showed it. `J1` and `J2` were not part of these runs.

**`large-timestamp-feed` is closed.** The feed's first copy had not ended within 30 s in 2 of 3 runs. It now took under 1 s in all 5 runs. Which change ended it was not traced.
Its case is `one-timestamp-blocks-gateway`.

## The scripts of 0.4.0's bugs

Five are identical to cases of this repository, and one is `J1`. Of the other 156, 148 passed, and none showed a fault. Eight failed in their setup. An adapted copy of each passed.

| Script | Why it is outdated | The adapted copy | The test that replaces it |
|---|---|---|---|
| exhibits-9 | The short report has other sentences | Reads `verify --details` | The cases `late-range*` in `crates/exhibit/tests/cases/unpublished.rs` |
| exhibits-22 | The same | The same | `gap_that_begins_before_the_service_of_a_device_is_listed` |
| storage-2b | A spool has a log for each cell, from its first frame on | Causes an outage first | `unreadable_sector_in_any_log_does_not_stop_the_station` |
| storage-3a, storage-3b | New firmware evicts no block for a receipt | Runs the sensors of 0.5.0 | `spooled_readings_verify_while_two_origins_stay_dead`, and `spool-for-dead-origins.toml` |
| sensors-9 | The same | The same, and the present sensors without that precondition | `fragments_of_two_frames_get_no_receipt_and_do_not_displace_the_intact_frame` |
| gateway-8, gateway-13 | They wait until a hole holds back the feed's as-of time, which none does now | Waits 11 minutes instead | `an_old_entry_of_a_replaced_hour_is_absent_and_so_is_its_rollup` |

Two passes prove nothing about their bugs, which are open. The attacker of sensors-16 does not decrypt frames, and known-J15 runs the new firmware. The cases `retired-keys-set-sensor-clock` and
`forged-custody-receipts` show those bugs. The testers had the same doubt about verdicts-6b, verdicts-8, sensors-8 and known-J24 on 0.5.0, and it was not examined.

## New expected failures

A `slow` case must now show its bug. Before, it could fail only in its setup, and so could every case that needs release 0.4.0.

| Open bug | Its case shows | Without the trigger |
|---|---|---|
| `old-firmware` | The library of 0.4.0 ends a service at the first ack. The entry's three other faults have no case | Passes, as does the present library |
| `old-firmware-receipt-timeout` | A retransmission after 54 s of the sensor's simulated clock | 6.3 s, and 6.8 s with the present library |
| `old-spare-sensor` | The first 4 of 20 readings do not verify | All verify, as with the present library |
| `station-memory-grows-with-registry` | 3,000 annotations take an idle station's anonymous memory from 2.9 MB to 9.4 MB | 2.8 MB with one |
| `year-ten-limits` | 1,000 annotations take a checkpoint from 5.9 kB to 38 kB. The entry's other events have no case | 6.0 kB with one |
| `slow-gateway-reads` | The totals of 120 sites take 10 times as long as DuckDB's sums. The floor is half as long | It has no control |
| `burst-drain` | On 4 cores the run does not end in 300 s. After 14 minutes and 1,600 CPU-seconds, the spools still held 1.6 million frames | 84 s at a twentieth of the rate |

**Wrong guesses.**

- That the spare sensor fails if 0.4.0 makes all five replacements. Only a later release makes the messages for the epochs before a sensor's addition, so the fifth must be its own.
- That a decade as Parquet shows the slow reads. On a busy machine DuckDB gets no more cores than the gateway, and was only 1.8 times as fast.
