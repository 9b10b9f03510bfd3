# Overload

**Load.** `bench --stations 7 --rate 400000 --duration 15s --seal-interval 5s`: 40,000 sensors in one cell, which is 42 times a planned
cell's size, at two to five times its capacity. Acks nearly stopped, and the cell did not recover within minutes. The runs below are
single ones, on a shared 32-core machine or on 8-core VMs whose speeds differ by up to 1.5 times. Polling each station's `/report`
every few seconds, beside a call graph, found more than profiles alone had.

| Step | Largest cost afterwards | Result |
|---|---|---|
| An origin keeps 1 MiB unanswered, not 8, and 64 KiB while a batch is 700 ms old | Segment lookups, 65%: each retransmission of a sealed reading parsed every overlapping header | Collapse |
| A lookup budget divided by the cell's size | BLAKE3, 29%: each window behind the sensor's cursor sought its keys from the seed | Collapse: 0 to 200 frames acked per second |
| A cursor before each hole; headers cached for a second, with a budget in decoded bytes | Excerpts, 26%: a seal's signer that lacked a certificate made the proposer build trees of 40,000 leaves, for seconds at a time | Collapse |
| Testimony of at most 2,048 leaves, with the changes in `notary-speed.md` | Checkpoints, 25% | On the faster VM all 5.4 million readings verified, at 150,000/s |
| Rarer checkpoints | Flat | On the slower VM 78,000/s, too slow for the benchmark's 60 s drain |
| After congestion the limit grows only with batches answered within 100 ms | Flat | On the slower VM 110,000/s; its closed loop with these sensors reaches 82,000/s |

**Wrong guess.** Each profile showed one dominant function, and I took each for the cause. They were stages of one loop: a long stall
puts the notaries out of step, testimony then fails to rebuild and is fetched whole, seals lack certificates, and that work lengthens the
next stall. The limit that returned to 1 MiB after one answered batch refilled the queues each time.

## Quiet sensors

**Problem.** With `--saturate --max-unacked 1000000 --sensors 40000`, half of the sensors sample every 10 s, and their ack p99 was 6 s.
In one polled run the relays dropped 499,000 frames, the origins 85,000 and the sockets none. A relay's queue is a ring of tokens, so
one unanswered frame at its front holds all 32,768 entries for 4 s, and the relay then drops everything.

**Choice.** A relay counts recent bytes per sensor in a fixed table of 256 KiB, but only while 2,048 frames are queued. A sensor at or
below an eighth of the mean may use a reserve of 4,096 frames or 128 KiB. The reserve lies above the old limit and does not count
against it, because IDs are unauthenticated: a lower limit for busy sensors would let a forger lock a victim out.

Old and new ran alternately, on a shared 32-core machine with a load average of 19 to 25, without link-time optimization. Every reading
was verified. Busy sensors take 99% of the readings.

| Three runs each | Old | New |
|---|---|---|
| Quiet ack p50, s | 1.30, 1.44, 1.14 | 0.11, 0.06, 0.20 |
| Quiet ack p99, s | 6.8, 6.2, 8.1 | 1.2, 1.5, 1.0 |
| All acks p50, s | 5.9, 6.7, 3.9 | 5.4, 6.3, 3.5 |
| All acks p99, s | 15.2, 20.5, 14.4 | 15.6, 20.8, 15.1 |
| Thousand readings/s | 93, 75, 100 | 107, 77, 129 |
| Peak MB | 240, 250, 248 | 257, 242, 243 |

The throughput differences are noise: run at the same time on the same 12 cores, old reached 72,000/s and new 64,000/s. The open loop
is unresolved. At the same time, old and new gave 66 and 70 thousand readings/s (both missed the drain timeout), then 110 and 97.
Alternately, old gave 88 and 130, and new 129; its second run missed the drain timeout while the machine's load average rose to 474.
On an idle machine the new code later gave 181 (175 to 184) in the open loop, against 175 before. Its closed loop gave 107 (96 to 143),
against a single earlier run of 141, so a loss there is not excluded.

**Rejected.** A second reserve at the origin, of 64 or 256 KiB, with a relay reserve of 8,192 frames or 1 MiB, mostly with a threshold of half
the mean. Quiet p99 was no better, at 1.5 to 4.5 s on a busier machine. In three simultaneous open-loop pairs its readings per CPU-second
were 18% lower, 31% lower and equal. The probable cause, not isolated: drops make busy sensors look quiet, and the reserve then weakens the
64 KiB limit that prevents the collapse.

## Slow backhaul

The origin's limit grew only with answers within 100 ms, so with a longer round trip it stayed at 64 KiB until a restart. Both thresholds
now apply to the delay above the shortest one of the last 5 to 10 minutes. The period is long so that an overload's own queueing does not
become the baseline. Only unit tests cover this; it was not measured on a slow network.

## Spools that did not drain

After the load above, the run had not ended in 8 minutes. Polling and profiles showed two causes, one after the other.

| Cause | Fix |
|---|---|
| A seal of 40,000 leaves takes longer than a turn of 3 s. Every slot proposed an overlapping one, and checking them took 60 to 78% of the CPU | A proposal suspends the turns for 1 s per 4,000 leaves, once per slot and seal |
| Retransmissions and 800,000 spooled frames repeated sealed readings. The lookup budget allowed about 100 acks a second, and the spools shrank as slowly | The budget grows with the cell's sensors. Spooled frames have their own, and share a sensor's leaves |

In one run each on an 8-core VM, the sensors then drained after 272 s, and after 277 s with the shared leaves, which tripled the spools' rate at the end.
The two fixes were not measured apart. The final check of all readings took 998 and 762 s: each late seal overlaps the 15 s of load, and a scan
keeps only 64 of those 147 to 245 segments open.

## Large frames with 100,000 readings in flight

With `--blocks-per-frame 100 --max-unacked 100000` a cell starts at 600,000 to 700,000 readings/s, and fell to a fifth of release 0.1.0's
readings per CPU-second. A log of each station's quotas, refusals and rebuilds showed this chain:

1. Testimony overtakes the blocks of another origin, and waited 250 ms for its next attempt. That is 175,000 readings.
2. The notary reaches its limit of 196,608 uncertified vouches, and stops vouching.
3. Its rows then keep their origin's quota, and it refuses frames that the other slots ack.
4. It cannot rebuild any testimony that covers such a hole. Within two seconds every slot has holes, and 83% of one station's attempts failed.
5. Retransmitted large frames count as a backlog, so that testimony waits 8 s more before it is fetched in full.

**Fix, of the first step only.** The attempts now come after 16, 32, 64, 128 and 256 ms. In one run each, that raised 32,000 readings per
CPU-second to 69,000, and the ack p99 fell from 12.7 s to 4.7 s. Three other runs without it gave 75,000, 37,000 and 35,000.

**The cell still collapses later**, at 41,000 to 68,000 in seven runs. In the traced run, sealing fell behind, and after 10 s the
ledger reached its 2 million rows and refused frames, which leads to step 4 again. One slot also reached an origin's quota with few open
vouches. A cure has to slow the origins before any slot refuses, or to repair whole frames quickly. Neither was built.

## What remains

A seal of 40,000 leaves still stalls a station for about half a second. An origin and a full socket buffer drop frames without regard to
their sensor. One unanswered frame still holds a relay's ring for 4 s, which can stop the busy sensors' acks for that long. Expiring it
early would reuse its token sooner, and a late reply could then settle the wrong spooled frame.

## Narrow links: shedding whole sensors

**Problem.** 7,000 sensors on narrow links certified about 130 readings/s, against 470 with 4,700 sensors. Counting the simulator's bytes by kind every 20 s showed why.
Requests time out, so sensors stop streaming and retry through all three relays. Those retries yield to nothing, took 90 of the cell's 224 kB/s, and raised round trips to 60 s.

All figures are certified readings per second in single simulated runs, before saves were sent in columns.

| Option | Load | Result |
|---|---|---|
| Testimony waits longer for late batches | 7,000 at 10 s | No change |
| Late batches yield to other classes | The same | About 160: the retries starved them |
| A relay counts the requests for a late origin as a backlog | The same | 300 to 400. With 9,400 sensors about 150 |
| Also, origins drop the streamed frames of a share of the sensors | 9,400 at 10 s; 4,700 at 5 s | 460; 160 to 210. The first is no real doubling, because sensors without a clock take no samples |
| **Relays spool the requests of a share of the sensors, and drop their streamed frames** | 4,700 at 5 s | 465 to 485, with round trips near 0.5 s. Afterwards the backlog drained at up to 900 |
| The same, while the spools drain | The same | 255 in the first 40 s, against 270 to 290, and four times the log. Not kept |

A sensor streams again only once all its blocks are acked. A limit that slows all sensors alike therefore keeps all of them in the costly mode, whatever its size.

**The trigger.** Four late requests at three origins also shed sensors at 4,700 sensors of 10 s, which the links carry, and the p99 rose from 52 to 215 s. Shedding now starts at 24 and continues at 4.

**What remains.** The shed sensors are always the same ones, and wait for the end of the overload, with their tamper readings. Requests for the time are never shed, so a large cell that starts at once is still slow.
A cell whose limit is the CPU was not measured.
