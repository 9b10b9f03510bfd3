# Fault tests of runs, spools, inherited secrets and unknown clocks

An independent check compared each sensor's own history with `query`: index, timestamp, value and verdict. On real processes, a mock radio stood between the sensors and the stations.
The stations were upgraded from 0.5.0, and ran beside the present firmware and that of 0.5.0. At the end of each run, `query`, the gateway, an exhibit and an archive exhibit had the same rows.

## On real processes

Each ran once or twice, on a loaded machine. No reading verified that its sensor had not taken, and no verified time was wrong.

| Faults | Result |
|---|---|
| A jam against forged receipts, at 100 ms for 250 s. Also with a restart, a loss of 85%, no downlink and a flapping link | The sensor that got forged receipts verified 1,625 readings, and the jammed one 1,455. Only samples that the jam skipped were lost |
| Four members off for 160 s, relays restarting in turn, and a quorum without the first relays. Also with a loss of 40% and 51-byte packets | All 4,675 readings verify |
| `recover-cell` for three members, and again for three after a minute | All verify |
| The same for five or seven | Firmware 0.5.0 loses 11 to 14 proofs at its rekeying, at 500 ms, as listed. With seven, the readings after the last archived seal burn with their disks |
| Five missed replacements. Two predecessors are declared before or after the delivery, then all five, and all declarations are withdrawn | The backlog verifies with two, is `notaries_compromised` with five, and verifies again |
| A copy of a sensor that keeps the keys of five lost members, and sends unused indices after the sensor's rekeying | None of its readings verifies, and the sensor goes on |
| A restart during a jam or a lost quorum of 10 minutes, with receipts on both sides of 35 minutes | Each verdict and `clock_error_ms` follows the documented formula |
| Two captured members, a jam, and five thieves that rewrite, backdate and fork | No rule is violated |

## In the simulator

500 random schedules combined jams and outages of up to 50 minutes with replacements, recoveries, restarts, thieves, up to 8 channels and 51-byte packets. None gave a wrong `verified`.

**A loss remains when spooling ends in silence.** A thinning sensor takes samples outside its runs while one of 15 requests has had a receipt. Nobody hears the last ten, and the blocks of later
retained readings push them out of the queue. The two readings before them are in a spool, but their witnesses were in those blocks. Firmware 0.5.0 lost nothing there.

| Option | Why it was not taken |
|---|---|
| Skip a retained sample instead of evicting a block without a receipt | One forged receipt would then stop the sensor for the rest of a jam |
| Let a retained reading bypass the queue | It is the fix, but the queue's indices are consecutive, in the state's format and in every frame |

A run of eight readings with 8 channels drains slowly on a 51-byte radio that loses 30% of its packets: up to 45 minutes. None was lost.

**The replica can lack a thief's uncertified rows**, in 3 of the 200 schedules that could have thieves. Release 0.5.0 passes those three. In the traced case one slot held the rows. Its listing was
cut 1 ms before the others', so the follower used the six longer ones. Counting every listing would let a captured slot shorten each range, so this stays open.

## Replaced tests

| Test | Finding |
|---|---|
| `restart-during-jam` | It had 4 sensors instead of 10, and a longer timeout. It now has 10 of each firmware, and the earlier timeout |
| `reading_after_a_recovery_needs_a_verdict_*` | Stricter, but it lacked the case of a rekeyed sensor without a declaration, which is back |
| `spare_sensor_*_is_certified_after_five_replacements` | The exact count of blocks had become a lower bound, and is exact again |
| `backlog_of_the_upgrade_*`, `backlog_is_certified_after_all_successors_start_without_key_proof_files` | The same assertions. Only successors of earlier releases lack that file, and they inherit no secret |
| The checkers' tests of an unknown clock | As strict for the new verdict. `clock_unknown` now needs a wide interval, and may become `verified` as `late` may |
| The sensor's tests of a full buffer | The same assertions, with the longer jam that now fills it |
