# An independent test of runs

The ordinary random schedules last at most four minutes, apart from one in 200, which samples slowly. Their sensors therefore sent runs mostly after a rekeying, and no thief or captured member sent one.
`simulate --long-outages` puts a jam or outage of 8 to 70 minutes before the same faults. It adds `inject_runs` and thieves with `sends_runs`. It is a separate mode, so that the other seeds keep their schedules.

## Fixed

All four came from reading the code, and no random schedule showed one. Each has a test of the ledger that fails without its fix.

| Fault | Fix |
|---|---|
| A notary copies `k + 1` candidates per index from a peer, because `k` origins can forge one each. An origin could now supply its forgery as a block and as a run. Two origins thus blocked the repair of a genuine block or run | Another reading counts once, or once for each of its blocks |
| Forged runs moved to their next open reading without a limit. One origin gathered any number at one index, with the same effect | A run moves beyond its origin's limit only with a valid witness |
| A peer's block took over the row of an origin's run, which let that origin supply a further forgery | The block becomes a variant |
| One backdated reading of a thief contradicted the last reading of a run, and so cost its whole stretch the proof: 199 of 199 earlier readings | The stretch is checked reading by reading if it fails as a whole |

A limit of `2 k + 1` for repairs would have fixed only the first, and would have let a captured peer multiply the guesses of each window.

## Open

- Firmware before 0.5.0 loses a block to the receipt for a corrupt frame. Release 0.5.0 loses one reading in the same scenario, and the three failing seeds pass without corruption.
- The replica can lack one of a thief's refuted readings, as in [the field tests](field-fault-tests.md). That needs no run: with `rewrite`, 10 of 100 seeds of a two-minute scenario show it.
- Of the seeds 500 to 899 with `--long-outages`, 708 fails: one reading of a 0.5.0 sensor stays `pending` after a replacement during a jam. That firmware sends no run. [The cause](double-window-repair.md) was in the repair of double windows.
- At 30% loss, a 51-byte radio with a period of 1 s needs up to 15 minutes to deliver a jam of 4 minutes. Four of eight seeds miss a `settle_timeout` of 3 minutes, and all of 24 verify within an hour.

## Without a finding

Each reading of an honest sensor verified in these scenarios.

| Where | Scenario |
|---|---|
| Simulator | A jam of 50 minutes, with: 45% loss and 51-byte radios; two or four replacements; four members lost and recovered, then a power loss of all; repeated restarts of the sensors |
| Simulator | An outage of 5.5 hours with full spools and a seal every 2 minutes |
| Processes | A jam of 4 minutes at 1 s, with two members that inject runs, two empty disks 20 s after the jam, and then a power loss of all |
| Processes | The same jam with two restarts, two thieves, two injecting members and two crashed ones |
| Processes | The same jam at 30% loss, with three replacements, of which the last two waited for its end |

In a five-hour outage with two members that inject runs, 29 of 12,041 readings did not verify. No run had retained any of them, and none was acked.

Not tried: outages of days, LoRa, a thief who combines a stolen run's witnesses with overheard blocks, and a checkpoint between the pruning of a carrier and its move.
The checker excuses a reading beside an evicted block even if a run retained it, so the scenarios above were judged by their totals.
