# An ack between rekey messages

## The problem

Firmware 0.5.0 gives a rekeyed slot no tags until an ack has proved its time. An origin answered each request with the next message at once, and an ack takes a batch longer. After a recovery
the third message thus often overtook the first ack, and a sample in between had at most four witnesses. Later firmware postpones that sample.

## Options

The table counts the readings that never verify, of about 2,650, on five seeds: 30 sensors at 2 s, and 45 s from the loss to the recovery.

| Option | Three lost, satellite | Four lost, cellular | Four lost, satellite |
|---|---|---|---|
| Every request gets the next message | 8 to 15 | 2 to 4 | 35 to 66 |
| Hold a message while the sensor sends challenges, except for a quarter of the retries. Two seeds | 0 | 1 | Not run |
| **Hold it for up to 15 s** | 0 | 0 | 0 |

The hold must end, because two captured members can deny the ack until the sensor has the further keys. With two that send invalid shares, 22 to 48 readings still lose their proof, against 44 to 75.
**Wrong guess:** that retries show a withheld ack. The relay's negative acks for the dead origins cause several within a second.

Without a quorum an origin sends no message. The old keys are then worth more than the new ones: successors check all their witnesses with inherited secrets. So nothing is held if a predecessor
is declared or its range has ended.

With five lost members only four slots can ack after two messages, so the third must follow. Waiting for the quorum still helps there: `old-firmware-after-five-lost` lost 4 of 48 proofs on both seeds that were run, and now 1 on one seed in five.

## Later firmware needs it too

**Wrong guess:** that a sensor which encrypts needs no pacing, because it postpones its sample. It does so for eight timeouts only. In an outage, a lone origin sent it all messages and no ack, and every reading until the outage's
end lacked three tags. Its requests before the ack are challenges too, so the same rule serves, and no tag or key changes.

The table counts the runs with a reading that never verifies: 10 such sensors, and a jam or a backhaul outage of 100 s that starts 1 to 28 s after the recovery, each with its own seed.

| Option | Three lost, of 56 | Four lost, of 56 | Five lost, of 28 |
|---|---|---|---|
| No pacing | 21 | 20 | 6 |
| Pacing | 0 | 0 | 15 |
| **Pacing unless `n - k` slots have inherited secrets** | 0 | 0 | 6 |

With five new members the third message precedes any ack, and the hold then delays the fifth, with which the sensor would pause.
The 15 s now count from the last request without a quorum: a hold that expired during an outage cost firmware 0.5.0 a reading at its end.

Two changes of the sensor were not built. Tags with both sets of keys take 128 more bytes for each slot. A sensor that refuses its third message cannot tell whether an ack is possible without it.

## The messages with their ack

With five new members no ack can precede the third message. But a sensor checks an ack with the keys that it holds when the ack arrives, so the ack of an *earlier* challenge is valid once the message is applied.
The origin therefore collects the shares of all members first, and sends the message and the ack in one reply. No sensor, frame or check changes: a share still means that its member has stored the frame at the stated time.

The table counts the readings that never verify in `jam-during-rekeying-of-five`, on the seeds 557 to 596.

| Option | Readings | Seeds with any | Skipped samples |
|---|---|---|---|
| The third message at once | 1,005 | 23 | 2,164 |
| The messages and the ack without a gap, and the ack again after 100 ms | 159 | 8 | 1,552 |
| **The messages and the ack 30 ms apart** | 22 | 2 | 1,920 |

**Wrong guess:** that a second copy repairs a reordered ack. A sensor gives up a request whose ack it cannot check, and ignores the copy.

The same reply serves if four members are new and a survivor is cut off. It waits for half of the hold there, because only an ack that precedes the message is harmless to lose.
No station can end the bug: the radio can deliver the message and lose the ack.

`old-firmware-after-five-lost` went from 24 to 61 lost first readings on 40 seeds. That count depends on the index at which the last message arrives, which is the same for all its sensors.
Over the seven positions in a window, with ten seeds each, it went from 103 to 91.

## The checkers

The checker had excused every reading from a sensor's first rekey message to its next ack. It now does so only after `n - k` messages, or with a member that forges rows. The second checker still excuses them.
