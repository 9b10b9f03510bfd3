# The last floors on slow links

[docs/performance.md](../docs/internals/performance.md#over-tcp-on-shaped-links) has the present figures. The runs on one machine shared its 32 cores with other
work, at a load average of 90 to 240.

## A query among twelve greedy readers

**Problem.** With `measure.py --profile narrow --greedy-readers 12` the scoring query saw 95 to 97% in time. A gateway's feed was never affected: it saw
every one of about 35,450 readings in time in all 12 runs that had one, with a p99 of 30 to 31 s.

**Wrong guess:** the query is a small reader among large ones. A trace of its requests showed 65 KB of evidence for 30 sensors and a minute, because
scattered sensors share no Merkle proofs. A page of `query --all` has about 55 KB. So it is a thirteenth greedy reader, and two of it run at once.

**Roofline.** A cell's uplinks have about 140 KB/s to spare, so 14 equal readers would each get 65 KB in 6.5 s. But every source missed the hedge delay of 3 s,
and each reader fetched up to six copies.

| Change; each row is one run per value | Seen within 60 s, % | p99, s | Longest query, s |
|---|---|---|---|
| None | 95.7 | 64 | 28 |
| A: every other turn goes to the connection with the smallest total | 80.4 | over 60 | 50 |
| A, and B: 16 times the weight up to a total of 128 KiB | 98.4 | 61 | 28 |
| C: the hedge delay grows fourfold with the second and third open request | 95.8, 96.0 | 63, 71 | 38, 40 |
| A, B and C | 100, 100 | 53, 56 | 23, 24 |
| The same, with three turns of four | 93.9, 99.6, 100 | 48 to 70 | 24 to 29 |
| **The same, and a query that starts within the last five minutes comes first** | 100 in four runs | 38 to 40 | 10 to 12 |

The reader itself says that its query is recent. One that lies gains only against other one-off readers, and twelve greedy readers of recent data would
still share equally with a thirteenth. Cancelling the overtaken request for evidence would save up to one more copy, and is not built.

B is for catch-ups and backlogs, whose weight is 64. After a night of 14 hours, the longest query took 35 s without it and 23 s with it, and both runs saw
100% in time. Their catch-ups moved 4.8 MB in 56 s and 6.7 MB in 84 s. The longest wait in `backhaul-outage-45m` did not change: 3,294 and 3,264 s
before, and 3,293 and 3,255 s after.

## Acks on satellite links

**Roofline.** Four hops of 0.6 s and a window of up to 1 s make 3.4 s. TCP repeats a lost packet after 1.5 to 2.4 s, and holds back everything behind it.

| Part of an ack, on real processes | Median, s | p95 | p99 |
|---|---|---|---|
| Relay to origin | 0.61 | 1.86 | 2.62 |
| The window | 0.48 | 0.93 | 0.99 |
| A quorum's shares | 1.77 | 2.07 | 2.54 |
| Origin to relay | 0.61 | 1.55 | 2.49 |

The quorum hides two losses, but the relay's hops hid none. Now every relay forwards a request with a range and gets its ack, as for a retry.

| | Before | After |
|---|---|---|
| Ack p99 on one machine; on seven, s | 6.3; 6.2 | 4.9 to 5.0; 4.8 to 5.4 |
| `steady-satellite-acks`, five seeds, s | 7.0 to 7.9 | 5.4 to 5.9 |
| Backhaul bytes; downlinks per reading | 376; 0.04 | 407 to 409; 0.10 |

| Other option | Outcome |
|---|---|
| The relay decides by its average ack delay, which would also work without a slot | Built first. Congestion on narrow links looks the same, and the copies are wasted there. It now uses the shortest round trip of its own cell |
| The same for small radios | Built first. It doubled the downlinks of `radio-airtime`, to 0.084 per reading against its limit of 0.045, so a sensor that asks for fragments keeps one relay |
| A shorter window | Not built: at most 0.5 s, and more packets to lose |
| An empty packet after each write, for a faster retransmission | Not built: an estimated 70 bytes per reading |

**What remains.** With a member off, four of five peers must answer, and the p99 is 6 to 11 s. If the radio's replies are also 600 ms late and 2% of them
lost, it is 13 to 16 s; the likely cause is a lost ack that only the origin transmits. In one simulated run three sensors waited 16 to 43 s, after slots had
refused a challenge that TCP delivered late.

**On cellular links during a catch-up, the target of 2 s is missed** in most runs, by 0.1 to 0.2 s. The roofline is 1.4 s, and without a fault the p99 is 1.8 to 2.0 s.
Only a shorter window would lower it, at the cost of the backhaul bytes, which are further from their target.

## The bytes of a catch-up

The ratio of 2.2 to 2.7 on satellite had two errors. It counted the live traffic of a catch-up that takes 15 to 30 s, and it compared an empty disk,
which lacks two minutes, with the content of one. A trace by kind, in KB; the satellite columns have two runs:

| | Narrow, restart | Satellite, restart | Satellite, empty disk |
|---|---|---|---|
| Readings, one message per group | 106 | 101 to 102 | 100 to 102 |
| Testimony | 52 | 65 to 68 | 108 to 112 |
| Ids of testimony | 7 | 8 to 9 | 12 |
| Ids of recent blocks, of which none was fetched | 14 | 23 to 24 | 24 to 27 |
| All messages | 179 | 200 to 203 | 249 to 252 |
| IP bytes, with live traffic | 240 | 294 to 298 | 409 to 440 |

Live traffic is 4 to 5.5 KB/s, so it is a quarter to a third of the IP bytes on satellite. Against the 147 KB that a minute has, a restart receives 1.2 to 1.6
times as much in messages, and 1.4 to 1.7 times in IP bytes without the live traffic. That subtracts a little too much, since no live traffic arrives in the
first seconds. On seven machines the messages were 1.1 to 1.8 times. **The target of 1.3 is missed** in most runs. The waste is the ids,
headers and handshakes, and the testimony that is signed while the catch-up lasts. [set-reconciliation.md](set-reconciliation.md) has the attempts on the ids.

## Separate machines

`tests/field/machine.py` shapes each station's packets in a tunnel, so narrow links work there too, and the radio stays off the backhaul. Twelve deployments
ran side by side. The earlier 8.3 s and 99.8% were measured with the network's own delay and loss and a limit of 1 Mbit/s.

| Satellite delay and loss on all that a station sends, the radio included | Seen in time by the feed | Ack p99, s |
|---|---|---|
| Three deployments share 1 Mbit/s each way: no fault; the same before these changes; one station wiped | 100%; 100%; 99.7% | 22; 24; 23 |
| Each has 512 kbit/s: no fault, two runs; one station off, four runs | 100%; at least 99.994% | 16; 13 to 14 |

## `burst-crash-narrow` depends on the seed

Of seeds 0 to 19, three missed 99% before these changes, with 88.4, 97.9 and 98.5%, and one does now, with 97.3%. The others have at least 99.4%. In
a run near the limit the readings were certified in time and the follower was late. The cause is not traced.

Seed 7, which had the 97.3%, gives 99.99% at c942f42 and 100% at acfe902. Why is unknown, and seeds 0 to 19 were not run again, so another may miss.
