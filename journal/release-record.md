# The independent record of release 0.6.0

A tester who wrote none of the product listed its promises, recorded what clients send and get back while nodes fail, and checked the record.
`tests/field/promises.sh DIRECTORY` repeats all of it.

## The promises, and what checks them

The rules are those of `tests/promises/`. "Recorder" means that the recorder itself reports the violation.

| Source | Promise | Rule |
|---|---|---|
| Brief, README | An acked reading survives crashes, restarts, partitions and two lost disks, and no ack comes without a quorum | `durability`, `quorum` |
| Brief, README | A verified reading has the index, timestamp and values that its sensor gave it; captured nodes upgrade nothing | `authenticity`, `time_bounds`, `invention` |
| Brief, README | Stolen keys change no earlier reading | `forward_security` |
| Brief, README | Verified indices increase, and their timestamps do not decrease | `ordering`, `shape` |
| Brief, README, stolen-sensor | A declaration taints within 5 s (the brief: 60 s), earlier readings stay verified, and `withdraw` restores them | `taint`, `stability`, `soundness`, `freshness` |
| Brief, README, read | Without a quorum a reader says `pending`, never anything wrong, and exit code 0 means that nothing is missing | `quorum`, `one_verdict`, `durability` |
| Brief | A few slow or hostile stations stall no other cell; every reading gets its verdict | `liveness`; the feeds' delays are reported |
| README | A cell declares a cloned sensor, and no other | `missed_alarm`, `false_alarm` |
| README, totals | Ratings and annotations change no raw value, and every output has them | `series` |
| totals | A total is the integral of the verified readings, from the stations, both gateways and exhibits | `total` |
| devices | A retired sensor's earlier readings still verify, and its later ones do not | `deadline`, `stability` |
| read | `query`, the API and a copy of the change feed have the same rows; summaries count them | `agreement`, `summary` |
| run | Killed stations return and catch up; a failed backhaul needs no action | Recorder (`liveness`, `crash`) |
| lost-station | An empty disk refills. A captured member is declared and replaced without a changed verdict or an invalid exhibit | `stability`, recorder (`exhibit`) |
| lost-cell | `replace-region`, `restore` and `migrate` lose no acked reading, and the readings of the outage verify | `durability`, `liveness` |
| exhibit | Both verifiers accept an exhibit, reject it without one row, and agree under later records. It names no station or other sensor | Recorder (`exhibit`, `disclosure`) |
| backup | The archive gets every seal, an exhibit from it has the rows of `query`, and `audit --archive` passes | `agreement`, recorder (`archive`, `audit`) |
| public-log, opposing-party | The log of two gateways only grows, `audit --log` passes, and exhibits pass `--policy` and `--log` | Recorder (`audit`, `exhibit`) |
| Brief | Old readings keep their rows and totals | `aged` |

The record does not cover: the sensor's memory and radio limits, storage growth, tamper inputs, counters of live sensors, keys and tokens, amendments, RFC 3161 tokens,
backups, the dashboard, SensorThings, the verifier page, SQL on the history table, or the loss of unsynced writes, which a killed process keeps.

## The runs

**The release has no passing record at 300 stations.** [The last run](#after-the-last-fixes) got furthest. All ran on one shared machine of 32 cores, with 2 or 4 days of history unless stated.

| Commit | Stations; sensors | Load | Result |
|---|---|---|---|
| Before ef9ea41c | 29 to 37, and 300 | 50 to 210 | Several runs ended by faults of the recorder, below. They showed findings 1 and 2 |
| ef9ea41c | 29; 800 | 120 to 420 | All final reads, totals, feeds, exhibits and audits ran. The recorder then failed on the aged records of `log`. The feeds differed from `query` only in the reason of 38 forged pending rows |
| ef9ea41c | 300; 40,000 | 120 to 420 | Stopped: the stations waited for the one disk. 12 members did not serve within 120 s, and 3 requests got 504 |
| ef9ea41c | 300; 40,000, on a tmpfs | 70 to 320 | Stopped after 10 minutes: the load ended before the recovery, and 1,426 sensors lacked acks. 6 members did not serve within 120 s, and 7 requests got 504 |
| cf741f1f | 300; 40,000, on a tmpfs | 50 to 300 | Failed after 16 minutes, on a `query` that took over 300 s. All 1,240,629 readings but 11 were acked. 4 members did not serve within 120 s, and 8 requests got 504 |
| cf741f1f | 58; 7,600 | 80 to 280 | Stopped, to free the machine for the run above |
| cf741f1f | `tests/checks/promises.sh` | 90 | Seed 0 passed, and seed 1 failed with finding 5. Both had passed before ef9ea41c |

The last run at 300 stations had 121 faults of cells, 6 hostile stations, 5 lost ones, a recovery and 3 further replacements, but no blackout. Its 45,833 rows, with 36,643 lookups of acked readings and 1,768 aged rows,
violate no rule of safety, with one reservation: the run never read `log`, so the checker lacks the cells' own declarations and the times of retirements, and calls 869 rows of five stolen sensors and a retired one unsound.
The checker detected all 59 mutations of the record of 29 stations. The unfinished records have no final answer to mutate.

## Findings

None was traced.

1. With remote hosts, `replace-region` prints no successor of a recovered cell, keeps `export-station` locked out, and fails. The other cells' steps fail with it. The recorder therefore recovers that cell alone first.
2. A member that has lost its seal files, but not its log, votes only after it has fetched all of them: 185 and 251 s, and 7 times their bytes, for 240 seals.
3. Reads stall at full load. Small gateway requests got 504 after 120 s. In the last run, 6 of those 8 selected a cell with a hostile member, and the other two selected many cells. In the cell with one member that
   equivocates and confirms unsaved frames, the whole cell's `query` took over 300 s, and two sensors lacked acks 180 s after the load.
4. `declare` exits with 1 after a quorum has acknowledged it ("the stations do not confirm the devices or times"): 8 times in a row for a hostile station. `replace-region` took 276 s to commit one recovery.
5. **A wrong answer.** One second after a restart with a damaged replica, the gateway's complete answer lacked a reading that had been acked 2 s before its as-of time. The reading had no certificate yet, and both its neighbors had one.
   `query` showed it, and so did the gateway a second later.

## What failed in the recorder

- Members of an aged deployment share their seals by hard links, so corrupting one file corrupted all seven copies.
- Two SeaweedFS servers with the same seeded ports shared their sockets in `/tmp`, across network namespaces.
- A member copies old seals in steps of 256 seal intervals, back to the first record. With the short interval that a run needs, ten years take 20,000 steps. The registry is therefore as old as the seals.
- After the run whose load ended before the recovery, the load waits for it, the blackout follows it, the region has 5 stations instead of 8, and one captured station is replaced instead of two.
  A slow command is now a violation after 300 s, and ends the run only after 900 s. A second reader rejected the later blackout, the smaller region and the single replacement, as a lighter workload after a failure, so those three are restored. No run has used them since.
- `agreement` treats `witness_mismatch` and `awaiting_witnesses` as equal in an uncertified row, because the verdict function makes that depend on the reader's summaries.

## After the last fixes

At fca50875, 300 stations and 40,000 sensors ran with the lighter workload, at a load under 20 until the final `query` had ended. The checks then shared the machine, and the run was stopped after 42 minutes,
amid the final reads from the gateways. `log` was read by a separate command and appended. The mutations were not run on this record.

Of 1,192,121 readings, all but 6 were acked. The checker looked up 1.6 million acked readings, and compared 44,682 aged rows and 529 totals. **It found no lost acked reading, wrong `verified` or wrong total, and 46 other violations:**

| Rule | Count | What happened |
|---|---|---|
| `catch_up` | 10 | Members with empty or old disks did not serve within 120 s. Of 36 such refills the median took 54 s, and the slowest 258 s, for 1 to 7 MB |
| `gateway` | 14 | Mostly status 504 after 120 s. Two were a 400 for a total of the next row |
| `liveness` | 17 | One sensor lacked acks for 6 readings, three queries took over 300 s, and neither feed was current after 240 s. All three interfaces refused one total, because a site had no rating in its range; the recorder may have withdrawn it |
| `archive`, `exhibit` | 2 | Some cells' seals were not archived or cosigned 20 minutes after their readings. `audit --archive` passed |
| `false_alarm` | 2 | A cell declared one sensor twice. That sensor had been stolen 24 s earlier, and its thief was running, so the checker is suspect |
| `freshness` | 1 | A gateway's answer had an as-of time exactly a year in the past. The faults include clocks that are wrong by a year |

None was traced. The machine's load, which the earlier runs could blame, does not explain the first row.
