# Draining through a relay that must learn no value

A relay deletes a spooled frame once the cell has its readings. It must keep a frame that differs from the certified reading, because that proves a fork. So the drain needs a test of equality,
and 0.6.0 offered that test to any relay for any reading.

## The digest of a coverage answer

| Option | Result |
|---|---|
| A durable flag for sensors that encrypt | Rejected on paper: no protection for the sensors in the field, and a retired value secret still opens the digest of the ciphertext |
| No digest, and sample frames through the origins | Rejected on paper: a thief who forks a few readings is missed |
| The relay sends its digest | Rejected on paper: asking for the frames after a mismatch is the same test |
| **A hash of the slot's witnesses** | The relay has them in its blocks, and the slot computes them from its certified readings. They depend on no guess, and nobody else can compute them |

- The message keeps its bytes. A member still gets the digest of the readings, which is cheaper, and a relay accepts either, as from a cell of 0.6.0.
- The slot cannot know which witnesses firmware 0.5 has deferred. It therefore uses double windows for every plain query.
- A successor's digest differs for witnesses of earlier keys. An inherited secret would make it searchable with the retired disk. Its report counts once `k + 1` slots have matched instead.
- The hash includes the query's times. Otherwise two answers would show by bisection when a reading was taken.

## Frames and stretches

| Comparison | Now |
|---|---|
| A frame with the certified readings | Only by its origin, after the link tag, or for a member |
| A block with a binding row | The substitute stores the block's witnesses with the binding reading, or nothing if all that they cover is certified |
| A block with the origin's or the substitute's own | By index, or the whole block with its witnesses |
| Guessed values with heard witnesses | Only in a form that the relay cannot make for a secret value: ciphertext of an epoch that was current, or plain values of a sensor that is known not to encrypt |

The first design stopped after the third row. But a witness is a keyed hash of the values, and a listener has it: a plain stretch of guesses is certified exactly if they are right.

Refusing every plain frame without that knowledge would end the last guess too. It lost on paper: after a recovery, nothing could deliver the spooled frames of a plain sensor that has gone silent.

## Cost

A simulated outage of 45 minutes, with 12 stations, one cell, 200 sensors, narrow links and 5% radio loss. One seed each, on 0.6.0 and on a build with the round's other changes. All 83,971 readings verified in each run.

| Firmware | | Backlog seen after | Timely again after | Backhaul per reading | Of that, backlog frames |
|---|---|---|---|---|---|
| Present | 0.6.0 | 138 s | 2.8 s | 965 B | 79 B |
| | Fixed | 97 s | 6.8 s | 978 B | 82 B |
| 0.5 | 0.6.0 | 96 s | 3.8 s | 1,008 B | 89 B |
| | Fixed | 110 s | 4.8 s | 1,033 B | 109 B |

With deferred witnesses, a few more frames beside each hole are in no compared window, and go through their origins. The slot's hashing for the digests was not measured on real processes.
