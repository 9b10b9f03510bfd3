# Station runtime: wake-ups, windows, allocator, transport, overload

Unless noted, runs are on an idle 32-core VM. "Paced" is 4,000 uneven readings/s on 300 stations.

## Where the CPU goes

At the real rate a reading costs about 500 µs of station CPU, against 25 µs at saturation. It causes
4.8 wake-ups, each with cold caches, and 0.6 commits. A C program with 300 processes that only sleep,
write 450 bytes and call `fdatasync` costs about 200 µs per commit, so 2,400 commits/s alone are 0.5
cores. `O_DIRECT` and `O_DSYNC` did not help (215 to 263 µs against 218 to 227 µs; shared machine).

## Batch windows

**Wrong guess:** fewer wake-ups mean less CPU. All cells ended their windows together, so a relay could
read its radio once per window, just before the end. That removed 8% of the wake-ups and 6% of the
backhaul bytes, but little CPU, and frames that missed the end waited a whole further window.
`commit_delay_ms = 0` removed 16% of the wake-ups and no CPU.

A system-wide profile (shared machine) then showed 42% of the time in `fdatasync`, mostly on the locks
of the block layer: 300 stations committed in the same millisecond. One paced 45 s run each:

| Window | Cells | Radio reads | Cores | Ack p99 | fsyncs/s | Backhaul bytes |
|---|---|---|---|---|---|---|
| 50 ms | aligned | periodic | 5.83 | 81 ms | 20.4 | 864 |
| 100 ms | aligned | on arrival | 3.77 | 122 ms | 10.5 | 800 |
| 100 ms | aligned | periodic | 3.50 | 172 ms | 10.5 | 750 |
| 200 ms | aligned | periodic | 2.05 | 345 ms | 5.6 | 635 |
| 110 ms | spread over 15 ms | periodic | 2.14 | 172 ms | 9.7 | 732 |
| 130 ms | spread over the window | on arrival | 1.97 | 134 ms | 8.2 | 763 |

**Choice:** cells take turns over a 135 ms window, and datagrams are read on arrival. The other design
is in `experiments/periodic-radio-reads`. The contention exists only where stations share a disk. A
comparison of two 98-station clusters on a busy machine had pointed the other way (0.98 cores aligned,
1.14 spread), so it was worthless for this question.

The target of 1.7 cores is missed. The ack target rules out a longer window, and the remaining wake-ups
are mostly one per hop of each frame. Not tried: committing at only `q` slots at once.

## Allocator and link-time optimization

Readings per CPU-second, 7 stations saturated, three runs, three variants at a time:

| Variant | Runs | Gain of the median | Largest station, paced |
|---|---|---|---|
| glibc | 32,256, 36,799, 35,805 | | 17.3 MB |
| Fat LTO, one codegen unit | 33,086, 37,816, 36,388 | 2% | 16.9 MB |
| mimalloc, 4 KiB pages | 35,652, 40,016, 40,835 | 12% | 20.0 MB |
| glibc, huge pages | 33,440, 41,298, 41,884 | 15% | |
| mimalloc, huge pages | 39,168, 45,685, 46,762 | 28% | 32.6 MB |

**Choice:** mimalloc, with huge pages allowed only above 64 MB resident. LTO seemed not worth a release
build that takes several times as long; [later runs](real-load-cost.md) reversed that.

## TLS over TCP against QUIC

Both carried the real peer messages (`experiments/quic`), three runs each. The paced runs shared an
overloaded disk with six other 98-station clusters, so only their ratio means something.

| | TLS over TCP | QUIC |
|---|---|---|
| Saturated, readings per CPU-second | 32,256 to 36,799 | 27,658 to 32,708 |
| Paced, cores | 1.19 to 1.30 | 1.47 to 1.64 |
| Paced, wake-ups per reading | 4.4 | 6.6 to 6.8 |
| Paced, backhaul bytes per reading | 774 to 783 | 825 to 844 |

QUIC's acknowledgements wake the process; TCP's stay in the kernel. Loopback's large MTU favours TCP
at saturation, and lossy links were not tested. **Choice:** TCP.

## Fairness and overload

- A byte quantum alone let one peer's 64 KiB of expensive requests fill an iteration and the outbox.
  Each peer now also has a 2 ms quantum.
- An open loop at 2.5 times a cell's capacity with 5 s seals collapsed: 333,000 of 5.46 million readings
  were acked, and readers got no quorum for 12 minutes. An origin kept up to 8 MiB unanswered, so batches
  timed out in the peers' queues and heartbeats starved behind them. It now keeps 1 MiB, or 64 KiB once
  a batch is 700 ms old. On the shared machine, a closed loop with a million readings in flight rose
  from 43,000 to 53,000 readings/s (with other changes in between).
- That run still collapsed; `overload.md` has the further causes.
