# Withheld and lost replies

All figures are simulated unless stated. `--log radio=trace` prints each sensor's frames and what it made of each reply; every cause below was
found in that trace.

## The ack of a retry

Seeds 57707 and 80932 never drained a sensor, and `radio-captured-relays` repaired a hole after 3 minutes. Both had one cause: the ack of a retry
went to one pseudorandom relay. With two of three relays captured, two acks in three were withheld or 20 s late, and eight failures in a row
put the sensor into its outage backoff. The earlier guess, that forged replies kept its requests failing, was wrong.

| Option | Result |
|---|---|
| Save each relay's copy | Triples the saves when the cell is slow. Not built |
| Ack every request through every relay | 0.12 downlinks per reading without loss, against a limit of 0.1. Not built |
| Save once, keep the reply, and send it to every relay of a retry or a backlog frame | Built. Both scenarios pass 300 seeds each, and `radio-captured-relays` 200. `captured-relays-100`: 99.50% to 99.89% |
| The same on LoRa, one copy per receive window | Collapse: `lora-long-range` fell from 97% to 55% within two periods, because a station is deaf while it transmits. LoRa keeps one random relay |

The cost is downlinks: 0.098 to 0.116 per reading with 10% loss, and 0.07 to 0.14 over a 20-minute jam. Two captured LoRa relays can still
withhold two acks in three.

## Requests on a lossy radio

In `field-hostile-cells` a streamed frame was sent twice, but the request that repaired it only once, with a timeout of 12 to 23 s.

| Seeds 0 to 7, each row on top of the last | Seen within 60 s, worst | Ack p99, mean | Radio bytes |
|---|---|---|---|
| With the acks above | 99.925% | 27.7 s | 109 |
| Requests are repeated too | 99.988% | 21.8 s | 119 |
| The timeout has two deviations instead of four | 99.995% | 17.4 s | 119 |

The shorter timeout applies only while frames are repeated, because on clean satellite links it would only add retries. A new request through another origin
instead of a copy would also cover dead origins, but costs a save and an ack each; it was not built. The seen p99 of `field-42` fell from 33.2 to 32.5 s,
and misses the target of 30 s. One frame in a hundred loses both copies, which delays three readings by 10 s or more. A third copy would exceed 100 bytes.

The origin's early gap reports, which start repetition in a lossy cell, were now measured alone: without them the first row has 99.873%, and a seen p99 that is 4 s longer.

## Ack latency on satellite links

A request crosses four links of 0.6 s and waits half a batch window. A lost packet holds its connection for 2.4 s, and more than 1% of the
requests meet two, so the p99 lies near 2.9 + 2 x 2.4 = 7.7 s. The target of 6 s is missed.

| `steady-satellite-acks`, seeds 0 to 7 | Ack p99 |
|---|---|
| Before | 7.2 to 7.7 s |
| An origin that hears a request takes it even on standby, which saves two links. Built | 6.6 to 7.3 s |
| Every relay forwards every request; about 20 backhaul bytes per reading (estimate) | 6.4 to 7.7 s |

The final code has 6.7 to 7.9 s on 16 seeds, and 7.3 s in one run of real processes. With a member silent for 60 s it has 8 to 13 s, and none of these
changes helped: a request to that origin waits for a timeout of two to three round trips, while the whole cell retransmits its gaps.

A challenge that was delayed by a lost packet got no shares, which the origin took for a missing range. The sensor then retransmitted 26 blocks, and with
three acks for each, `radio-airtime-default` exceeded its downlink limit on one seed in five. The origin now sends a negative ack; 16 seeds pass.

## LoRa

In `lora-long-range` a frame uses 596 s of duty cycle. Three sensors that had collided all waited exactly that long, and overlapped for an hour.
A jitter of up to 32 packet times costs no throughput, because the bucket holds more. On 16 seeds, the share within two periods rose from 94.4-99.4% to 99.2-99.96%,
and the seeds that lost readings from five to none. Stations cannot do this for released firmware.

With the stations limited to 1%, the manual claimed 99.56%, but release 0.3.0 had 85 to 90% and lost readings. No scenario file covered it.

| `lora-one-percent` | Within two periods |
|---|---|
| Release 0.3.0; four seeds | 85.3 to 90.3% |
| No early gap reports for slow sensors, alone; three seeds | 95.7 to 96.6% |
| Late replies are dropped while half the airtime budget is spent, alone; two seeds | 96.5 and 98.0% |
| Both; eight seeds. Built | 99.4 to 99.8%, none lost |
| The first, and late replies wait for 0, 1 or 3 frames; seed 0 | 99.7, 99.3, 97.3% |
| The same without repetition on LoRa | 99.6, 98.6, 97.4% |

## A burst of requests at 1%

At the end of `lora-one-percent` 818 sensors ask for an ack in the same second. On seed 0 one of them was still unacked after 1,800 s.

An ack takes 61.7 ms, so the law allows a station 583 an hour. The bucket gave one every 7.7 s and held 39. Even with one ack per sensor and an even
spread, that is (818 - 7 x 39) / 0.91 = 600 s. The rest had three causes:

- After three timeouts, 53 s, a closing sensor retransmits its range in frames of three blocks, and after eight in a frame of one. 1,263 acks were needed.
- 667 sensors hear only stations 0, 1, 3, 4 and 5, and only 133 of them station 3. After 600 s three stations were mostly idle, and four saturated.
- By then a sensor retries every 225 to 280 s, so one more refusal costs that much.

Little airtime was wasted: 1,289 of 1,348 downlinks were accepted acks. But stations used the sensors' bucket, which holds back 4.8 s of every
hour's 36 for a packet of unknown length. A station knows the length, so its bucket can hold 108 acks instead of 39.

| Option | Last ack after the end | Within two periods | Never verified |
|---|---|---|---|
| Before; seed 0 in two builds | 1,733 s, and over 1,800 s | 99.75 and 99.64% | 3 in the second |
| A station without airtime delays a retry by 6 s, so that the origin picks another relay, alone; seed 0 | 1,751 s | 99.75% | |
| A bucket of 14 minutes, with late replies only while 11.5 are left; five seeds | 894 to 1,169 s | 99.60 to 99.79% | 2 on four seeds |
| The third row and the delay of retries; five seeds | 957 to 1,132 s | 99.55 to 99.77% | 0 on four seeds |
| The third row and a delay of all requests; five seeds | 763 to 1,006 s | 99.71 to 99.81% | 0 on four seeds |
| The third row and no late replies; five seeds | 900 to 1,025 s | 99.70 to 99.86% | 2 on four seeds |
| 50% of the limit and a bucket of 58 minutes, with the delay of retries; seed 0 | 1,252 s | 99.77% | |
| A bucket of 14 minutes that starts half full, with late replies while it is half full; ten seeds | 880 to 1,253 s | 99.61 to 99.83% | 12 |
| The same with 90 s reserved for clock synchronization; ten seeds. Built | 1,004 to 1,189 s | 99.42 to 99.81% | 0 |

The first guess, that the random choice of a relay starved sensors, was wrong: the delay only moved acks to stations that the last sensors do not hear.
Delaying all requests gains about 100 s, but needs a queue and a timer in the forwarder and holds readings back, so it was dropped. Without late replies,
a station whose saves take over 6 s could ack nothing. Firmware that kept its range while closing would need a third fewer acks; it was not built, because
it would hide what released firmware does.

The readings that never verified were `clock_unknown`: during the installation, six synchronization frames in a row got no reply. The reserve trades
those for later acks and gap reports of other sensors. The longest ack latency rose from 1,828 to 2,726 s.

The new budget also costs `lora-long-range` 0.2 points within two periods. On 32 seeds the mean fell from 99.88 to 99.67%, and the worst from 99.57 to 99.04%.
The cause is not known. On ten seeds, buckets of 485, 750 and 840 s gave 99.90, 99.76 and 99.85%, and the threshold for late replies changed nothing.
