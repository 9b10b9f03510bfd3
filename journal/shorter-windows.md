# Shorter windows, and double windows in an outage

With a window of 5, a reading waited 40 s for its last witness, and the target for a user is 30 s.

## The default

| `window_length` at 10 s | Wait for witnesses | Radio bytes per reading: no loss; 10% loss | Buffered readings |
|---|---|---|---|
| 5 | 30 to 40 s | 31.5; 61 | 183 |
| 4 | 20 to 30 s | 35 (estimate) | 152 |
| 3 | 10 to 20 s | 39.0; 78 | 120 |
| 2 | 10 s | 48; 96 (estimate) | 83 |

The limits are 40 and 100 bytes, so 3 is the shortest that fits. Its certified p99 is 28.7 s in `field-42`. On LoRa at SF7 a window of 3
exceeds a 10 s sensor's duty cycle, so `init --radio` keeps 5.

## The buffer

A 20-minute jam needs 126 blocks on top of 26 streamed ones, and a night 28 more.

| Option | Why not |
|---|---|
| An ack every 10 blocks | 41 bytes per reading, and still no room for the night |
| A bitmap of witnesses in each block, for any window at any time | One byte more per frame exceeds 40, and every frame parser changes |
| 2 under loss and 3 without | Needs that bitmap |
| Merging buffered witnesses afterwards, by XOR | A block that was sent once must never change |
| Deferring every other witness while the link fails | Built |

A deferred witness is sent as zeros, so frames, logs and repair keep their formats, and only the buffer omits it: 12.3 bytes per block
instead of 21.7. The notary needs no signal either. It tries the double window whenever a half fails. The price is that a notary keeps
5 rows instead of 2 beside sealed ranges, and that a block lost or forked after a jam strands up to 5 neighbours, as with a window of 6.
Seed 7300988 showed the latter, so histories now name deferred blocks and both checkers use the real windows.

Thinning estimated the free blocks from the mean size. With blocks of 3 and 27 bytes that gave gaps of 38 to 64 minutes, through three
attempts at a margin, until it counted the coming blocks one by one.

## Repetition from the start

Repeating the first 26 frames would cost 1.028 uplinks per reading over three hours, against a limit of 1.01, and would not help the
firmware in the field. Instead an origin that sees gaps in over 4% of unrepeated frames reports a gap to the other sensors too. That costs
each one retransmission. Its gain was not measured by itself. The second copy follows after 1.25 s instead of 2.5 s.

## Junk in holes

A longer gap check would exceed 40 bytes, and would not help released firmware. The origin now leaves out the blocks of a slot that the
ledger suspects and that contradicts another source about this sensor. The suspicion alone is not enough, because one stolen sensor makes
honest origins suspects. A slot that fills only real holes, and nothing else, still passes one check in 32.

| `captured-relays-100`, seed 0 | Certified within 60 s |
|---|---|
| Window of 5 (seen) | 97.3% |
| Window of 3 | 97.8% |
| Suspected blocks count as holes, and origins start repetition | 99.6% |
| Fresh blocks before the backlog | 99.7 to 99.9% |

The target of 99.9% is missed: the worst of five seeds has 99.2%. The sensor that was traced heard both captured relays, whose forged
replies kept its four requests failing.

## Ack latency

- `slow-notaries`: the first ack now stands for the last three. The p99 fell from 3.8 to 1.4 s.
- `steady-satellite-acks`: the guess was a timeout learned too late. It was two herds. All sensors asked for their first ack in the same
  10 s, and all closed in the same instant. The closing frames also carried challenges, which got no shares after 2 s in a queue, so whole
  ranges were retransmitted. First ranges of different lengths left the p99 at 30 s; closing without a challenge, with the stations' changes
  of that time, gave 7.1 to 8.4 s. Closing blocks now also keep the phase of the samples: 7.4 to 7.8 s. The target of 6 s is missed.

## The clock

With 40% loss and two dead origins, a request succeeds one time in four, so six timeouts left a sixth of the sensors without the time. A sensor
cannot tell that from a jam, so it tries 48 times, for 8 minutes. It sends only empty frames meanwhile: with its buffer in each, the ack p99
of `restart-all` was 91 s instead of 33 s.

## Saturation

Readings per station CPU-second, relative to release 0.1.0 in alternating runs, with one reading per frame:

| Change | Ratio |
|---|---|
| Release 0.2.0 | 0.29 |
| The generator no longer counts the streamed blocks of quiet sensors as in flight | 0.73 (0.49 to 0.76) |
| A busy cell flushes the rest of a batch after 30 ms and does not compress its log; sensors close at once | 0.86 |

The rest of a batch had waited for the 1 s window, beyond the sensors' timeout of 500 ms. `bench` had reported half its rate because it
divided by the time until the quiet sensors' closing acks. The remaining profile is flat: no function has over 6%.

The floor of 0.9 is missed. In the last comparison, without link-time optimization, 0.1.0 gave 52,500 (46,500 to 54,300), and this release:

| Options | Readings per station CPU-second |
|---|---|
| None; two runs | 44,900 and 45,500 |
| `--max-unacked 100000` | 52,800 |
| `--start-at-once=false` | 43,400 |
| `--window-length 3` | 34,100 |
| `--relays 3` | 29,900 |
| 100 readings per frame; two runs, against 123,200 (110,000 to 127,800) | 100,300 and 104,200 |

An overloaded `bench` had left 298 readings unverified. Its ack p99 of 62 s exceeded the 60 s for which it waited for the closing blocks, which
is the likely cause but was not reproduced. It now waits 10 minutes. At 100,000 readings/s on four cores all 947,828 readings then verified;
at 400,000 the command did not end within its limit of 200 s, and that was not explained.
