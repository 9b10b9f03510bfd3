# Fault testing

**Problem.** Five promises must hold under crashes, partitions and captured nodes. Tests on real processes are too slow to find rare
schedules, and a simulator alone never runs the sockets, the disks or the scheduler.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| One fault model or two | Separate ones for the simulator and for processes; one schema | One. Sensors, thieves, readers and the station wrapper are sans-IO and shared. A random seed is only a generated scenario, so a failing seed prints as TOML and stays a regression test when the generator changes |
| Telling a process about a fault | A control socket; a timeline file and the clock | The timeline. It needs no listener in a station, and works on several machines with one agreed start time |
| Adversary | A second notary implementation; a filter around the production node | The filter, with the station's keys. It followed the notary's changes almost for free. Its cost is below |
| Checker | Store the history and check afterwards; one pass | One pass, in causal order. A basin run has 8 million rows; the runner peaked at 0.7 to 1.9 GB, sensors and readers included |
| Speed | Fake signatures; real ones with cached provisioning | Real. Ed25519 was about half of the profile. A seed took 0.27 CPU-seconds, and 0.21 without debug assertions in dependencies, on a loaded machine |

## Independent random faults missed the real bug

The first 4,800 counted seeds, with independent faults and every hostile behaviour, found no safety violation. Reading the catch-up code
suggested one: the high-water mark was saved every 5 s, so a shorter rollback looked like an intact disk. A scenario written for it failed in
10 of 20 seeds: two captured stations, the rolled-back one and two that had missed the save formed a read quorum without an acked reading.
A second scenario hid an acknowledged declaration the same way, in 4 of 4.

Independent faults almost never leave a save and a later read on two bare quorums that share only one honest slot. The generator now builds
that case directly (`handover.rs`). It found the bug in 17 of 3,000 seeds, and none after the fix. The same gap had let the mutation that skips
catch-up survive 2,000 seeds; it now fails within 50.

| Fix | Cost | Outcome |
|---|---|---|
| Sync the mark after every commit | Doubles the fsyncs | Not built |
| Write it after every commit without a sync | One `pwrite` per commit | Chosen. A rollback of under 5 s together with a power loss still goes unnoticed |

The unsynced file's checksum covers the durable marks. Otherwise a copy from before a disk loss could come back after a power loss, with
a higher sequence than the rebuilt log.

## Two more defects, under the stricter checker

Once `pending` after `verified` was a violation, 15 of 2,564 seeds failed.

| Seeds | Defect | Fix |
|---|---|---|
| 14 | A captured slot listed a certificate in its first summary and omitted it after a write-back. The reader awaited only the readings that were unstable at first, so it completed the page with this one pending | Await every reading that was certified at the first quorum |
| 1 | Three stations restarted, and peers showed them their own testimony for sealed indices. Each took that as proof of a lost log, and with three stale disks the cell never regained its quorum | Own testimony proves a loss only at an index that is not closed |

The same 4,000 seeds then passed. The second defect needed no lost disk, and appeared once in more than 20,000 seeds.

Of the next 12,000 seeds one failed. Two stations with different wrong clocks and a captured one formed a read quorum, and fresh readings were
reported `expired`. A summary now states an unconfirmed clock's time no later than the last confirmed time plus the time elapsed.

## Slow relays set the ack latency

With a 100 ms backhaul and two slow stations per cell, the ack p99 was 5.3 s. A timeout backed a slow relay off, but its late ack was valid
and ended the backoff. Raising the backoff would not have been enough: at 255 s and a 10 s period, 4% of frames probe each slow relay.
Sensors now avoid a relay whose round trip exceeds twice the fastest, and try it again hourly. A round trip per relay (8 bytes) did not fit
the 4,096 bytes; a bitmap and one minimum (2 bytes) did. In the simulator, with 620 sensors and nothing else changed, the p99 went from 4,511 ms to
517 ms. Four one-way delays make 400 ms of that. On 300 processes on a loaded machine it was 754 ms, which misses the 600 ms target;
no idle run was made. A sensor that hears only slow stations cannot be helped, so the report gives both populations.

## Wrong guesses in the harness

- **The checker tolerated `verified` turning into `pending`** in a complete answer, and only counted it. On separate, saturated machines that
  hid a reader defect until it hit a final query. It is a violation now.
- **A captor's testimony makes its own station stale.** The node inside sees its signature on testimony that its log lacks. With `f - 1` lost
  disks on top, the cell correctly waited for a recovery record. The liveness budget now counts such a station as a lost disk; durability with
  `k` captured stations and `f - 1` lost disks is tested with the behaviours that sign nothing.
- **Skipping fsync first showed only as a cell without a quorum,** because the mark exposes the lost writes. A final query that lacks an acked
  reading is now a durability violation with or without a quorum.
- **False alarms:** a corrupted copy of a reading that differed only in its clock error; the signing key of a station without slots, which has no
  quorum to confirm its clock and signs nothing; bytes of a corrupted frame taken for a witness; the first windows of a series that starts above
  index 0; a window that spans `witness_retention`.

## The sealing rule assumed that the input ends

With `is_sealed`, the checker required that no station holds a certified reading outside seals at the deadline. Seeds 65027 and 88569
broke that with a correct cell. A thief had filled the one candidate per origin and index for indices that the genuine device had still
to deliver, so every frame of many blocks was refused, and only the one-block probe of each outage was saved: one block in 9 to 26 s.
The device was still delivering at the deadline, and the readings left over had been certified within the last 70 s, for which a seal
waits on purpose.

| Option | Outcome |
|---|---|
| Two candidates per origin and index | The thief holds the same keys and fills both. The window search would exceed its bound |
| Shorter frames after a refusal | Drains these seeds sooner, but a thief who fills more indices moves the same race elsewhere |
| A longer `settle_timeout` | The same |
| Check after the input has ended | Chosen |

If a stolen sensor's device has not drained at the deadline, the simulator disconnects the radio, runs for the selection delay and two
seal intervals, and then requires the same count of zero on every station. That is 110 to 160 s in the random scenarios, against the
400 s that a drained run gets. Every other run, and every other rule, is judged at the deadline as before. The two real sealing
defects of [seed-runs.md](seed-runs.md) hold their readings indefinitely, so the later check sees them too.

## Mutations

`scripts/check-mutations.sh` lowers the quorum by one, skips the log's fsync, keeps a sensor's time key, keeps a station's signing key, ignores
declarations and skips catch-up. Five are caught within the first 50 seeds, and the sensor's key within 150.

## Not covered

Random seeds have four sensors, so they never reach paging or the allowances. Power loss on real processes does not undo directory changes.
A retired station stops, so its keys are not used after the replacement.

## A read that outlasts its partition

`disk-loss` once recorded no cut-off query on real processes, at a load average of 250. A query counted only if it ended within the partition. That lasts
16 s and a lost request takes 10 s, so only the queries of the first 6 s could count.

| Condition | Cut-off queries before the change |
|---|---|
| Three runs at a load average of about 150 | 59 to 63 |
| All stations paused for 5 to 7 s from 16 s on, simulated. The first guess was that waiting reads fill the runner's 64 tasks | 43 to 57 |
| All processes on one core beside 60 busy loops | 17 |
| The runner stopped from 21.9 to 28.1 s, or from 31.9 to 38.1 s | 0, without a violation, as in the failure |

With the change, both stopped runners record 63. The reader answered correctly in each. A read now also counts if it starts in the partition and receives responses from fewer than a quorum, whenever it ends.
Both checkers then require `pending` of it. The runner must still start one read within the 16 s.
