# The ack latency and the CPU time that release 0.6.0 lost

Except for [the last comparison](#on-an-idle-machine), all figures are from a shared machine with 32 cores and a load average of 45 to 100, on five of its cores, with the stations' files in memory. It has no hardware counters.
Every run verified every reading.

## The ack p99

`bench` starts each sensor after its sample time has passed, so the first sample is late, and the second follows on the grid after less than a period. A sensor that
[splits blocks](half-the-bytes.md) took any such interval for the start of a burst, which must not follow split blocks unacked. It held the sample for 5 s, as it does any frame that closely follows another,
and then repeated two blocks and asked for an ack. Release 0.5.0 streams that sample, and the latency of a streamed reading counts from its request. So this was no trade for bytes.
Any late sample in the field cost a request and an ack too. Now a sample on the grid is never early.

`bench --stations 21 --sensors 2800 --rate 280 --duration 60s --seal-interval 1h` is three cells at the basin's load. The builds ran side by side, three times.

| Build | Ack p99, ms | p99.9, s | Counted as retransmissions | Backhaul bytes per reading |
|---|---|---|---|---|
| 0.5.0 | 1,163; 1,134; 1,115 | 5.7 | 0% | 343 to 349 |
| 0.6.0 | 5,799; 5,771; 5,843 | 6.1 | 19.5% | 222 to 227 |
| 1b512ff6 | 5,803; 5,763; 5,827 | 6.1 | 19.5% | 222 to 229 |
| With this fix | 1,187; **1,208**; 1,187 | 5.6 to 5.7 | 9.6% | 241 to 244 |
| 0.5.0, later | 1,185; 1,156; 1,118 | 5.5 to 5.7 | 0% | About 345 |
| With all changes, beside it | 1,198; 1,133; 1,110 | 5.6 to 5.7 | 9.6% | About 241 |

The floor of 1.2 s has no margin, by design: a request waits up to 200 ms for a [polled radio](real-load-cost.md), and up to 1 s for the batch. The remaining retransmissions are the closing requests.
The p99.9 is the sensors whose planned request follows the late sample within 5 s.

**The bytes rise by 17 only in so short a run.** The needless requests fell in the warm-up and postponed all regular ones beyond its end. Over ten minutes with 14 stations, the builds before and
after sent 327 and 329 bytes per reading, and their ack p99.9 was 5.9 and 1.2 s.

**Wrong guess:** that the closing request waited for the certificates of its split blocks. The count of readings showed the cause: 1,878 in 12 s at 90 per second, one more for each streaming sensor.

## The CPU time

A reading of `bench --saturate` cost 20.7 µs in 0.5.0 and 27.2 µs in 1b512ff6, in one pair of profiles. These additions explain about two thirds of the difference:

| Addition | Share of the profile | Cause |
|---|---|---|
| Decryption at the origin | 3 to 4% | Five dependent hashes, one at a time |
| The change log | 2.7% | Two cache misses at each notary |
| A hash set of the sensors with frames of version 3 | 2.7% | SipHash and a miss at each notary |
| Frame columns | 3 to 4% | One encoding and seven decodings. They save a third of the bytes |
| The system's allocator | 2 to 7% | Only radio bytes switched to mimalloc and huge pages, and a slower station stayed below that threshold |
| A relay's lookup of the sensor's period, and the spool's forecast | 1.1%; 0.7% | One miss each |

Whole runs of one build differ by 25% here. So the builds shared one cell and rotated through its stations, and the figures are their `perf` samples. That resolves about 1% in total.
A gain in brackets is the fall of the touched functions alone.

| Change | Gain | Kept |
|---|---|---|
| The version's flag in the series (2.7%); no lookup of the period for a prompt request (1.1%); fresh saves count towards the allocator's switch | 7.7% | Yes |
| Prefetches in bursts of eight sensors, with the change log (2.0%) | 1.2% | Yes |
| Decryption in lanes (2.3%); frames by reference in the save; short copies without a call | 1.6%, and 4% with 100 readings per frame | Yes, except the decryption in lanes |
| One clock read per peer and round (0.5%); the forecast's counter prefetched (0.6%); a busy cell vouches for short frames every 256 KiB (1%); tables that do not double for their last eighth; one pass for expiry and its check; no copy of a batch for the log | 4.3% | Yes |
| No stalled reload of a testimony's times (0.7%) | 0.8% | Yes |
| Varints decoded as one word | None resolved | Yes |
| Frame columns decoded in place, with one read per code | Under 0.5% | No |
| All origins of a busy cell send together every 20 ms | None, and 12 to 25% fewer readings per second | No |
| `--tuning early_batch_bytes=30000 --tuning commit_interval_ms=25` | Each alone 4 to 6%; both together none, and 24% fewer readings per second | No; both remain settings |

The kept changes multiply to 15% less CPU time, where 24% were needed. Whole runs with `--threads 2`, alternately, in thousands of readings per CPU-second:

| Build | One reading per frame | 100 per frame |
|---|---|---|
| 0.5.0 | 54.0; 58.0; 55.7 | 127; 131; 123 |
| 0.6.0 | 42.0; 40.8; 43.6 | Not run |
| 1b512ff6 | 33.8; 35.3; 47.3 | 92; 88; 107 |
| With all changes | 42.7; 51.6; 42.8 | 104; 112; 108 |

**The figures "with all changes", the 15% and the profile below include a patch for decryption in lanes that was not landed.** Those from the idle machine do not.

**The floor, the rate of 0.5.0, is missed:** by 23% in these medians, and by 15% with large frames. In four pairs that ran at the same time the ratio was 0.89, 0.91, 0.92 and 1.04.

**Wrong guesses.** A prefetch that misses the TLB stalls the core, so bursts were expected to remove the 4% spent at one such instruction. They removed a twentieth of it.
Longer batches were expected to amortize cold caches, but the sensors' four frames in flight fix the size of a cohort, so they only lower the rate.

## On an idle machine

The two `bench` commands of `benchmarks/release.sh` ran alternately with 0.6.0 (8b6516f6) and 0c7bdfc0, on 32 cores, without a warm-up. These are all runs, in order. Each verified every reading.

| Workload | Figure | 0.6.0 | 0c7bdfc0 |
|---|---|---|---|
| The basin's load | Ack p99, ms | 5,783; 5,807; 5,791 | 1,134; 1,127; 1,134 |
| | Ack p99.9, ms | 6,063; 6,075; 6,063 | 5,635; 5,635; 5,651 |
| | Verification p99, s | 35.6; 35.4; 35.1 | 35.8; 36.3; 35.5 |
| | Readings per CPU-second | 3,304; 3,273; 3,234 | 3,309; 3,392; 3,507 |
| | Station cores | 0.84; 0.83; 0.91 | 0.85; 0.89; 0.84 |
| | Backhaul bytes per reading | 234; 233; 234 | 250; 250; 250 |
| | fsyncs/s per station | 2.3; 2.3; 2.4 | 2.4; 2.3; 2.3 |
| Saturated | Readings per CPU-second | 38,982; 40,975; 38,476 | 40,834; 45,183; 47,019 |
| | Readings/s | 95,508; 140,611; 136,712 | 122,841; 140,579; 136,627 |
| | Ack p99, ms | 321; 223; 219 | 350; 190; 201 |
| | Backhaul bytes per reading | 221; 216; 220 | 218; 218; 215 |
| | A station's peak memory, MB | 128; 127; 136 | 113; 114; 111 |

The ack p99 meets its floor of 1.2 s. The median of the saturated readings per CPU-second is 16% above that of 0.6.0, although the ranges overlap. The readings per second did not rise.

The saturated command then ran alternately with 0.5.0 (14f16f8d), on another such machine. These too are all runs, and each verified every reading.

| Figure | 0.5.0 | 0c7bdfc0 |
|---|---|---|
| Readings per CPU-second | 51,393; 52,780; 51,192 | 42,512; 43,985; 49,945 |
| Readings/s | 150,158; 156,799; 155,833 | 76,480; 135,598; 140,891 |
| Ack p99, ms | 175; 177; 194 | 552; 252; 204 |
| Backhaul bytes per reading | 321; 324; 322 | 227; 219; 220 |
| A station's peak memory, MB | 123; 137; 125 | 123; 113; 115 |

**The floor, 0.5.0's readings per CPU-second, is missed by 14%** in the medians, and no run reached it. The cause of the run with 76,480 readings/s, like that of 0.6.0's with 95,508, is unknown.

## What stands in the way

| Part of a reading's 22 µs, one per frame | Work | µs |
|---|---|---|
| BLAKE3 | 33 hashes in lanes: a digest, a share, a chain step and a tag at each notary, and five to decrypt. Two more for the link tag | 0.6 |
| SHA-256 and Ed25519 | 49 hashings of its leaf, and 49 signature operations per 24,000 readings | 0.8 |
| The kernel | 220 bytes through TCP, seven logs, zeroed pages, and 0.04 wake-ups | 3.6 |
| The rest | Seven saves, seven vouches, 98 visits of its rows for testimony, and the seal | 17 |

Cryptography alone would allow 700,000 readings per CPU-second. The rest is flat: no function has over 6%, and most of the samples in the larger ones are at the first load of a cache line, even in tables of 8 KB.
Closing the gap needs fewer cold lines per reading, not fewer instructions: attestations per run instead of per row, and messages between relay and origin without an allocation each. Neither is built.

With one reading per request a cell does about seven times [PostgreSQL's rate](peer-comparison.md). With 100 the aim of twice that rate is 2.9 µs per reading, which is [the estimated floor](notary-speed.md#roofline-and-the-remaining-gap) itself. **It is missed** by a factor of three.
