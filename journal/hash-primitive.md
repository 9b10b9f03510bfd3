# Hash and MAC primitive

## Problem

For each reading, each of 7 notaries computes two chain steps and a tag, and for each frame a digest
and a share. The budget was 200 ns per reading and notary. Every key is used once, so a primitive's
key schedule counts in full. The same primitive must run on a Cortex-M0.

## Options

`experiments/primitives`, thread CPU time on an AMD EPYC VM with AVX-512, SHA and AES instructions.
Nine alternating rounds while the machine was overloaded, so the absolute figures are high.

| Two steps and a tag, ns per reading | Median | Range |
|---|---|---|
| SHA-256 steps, HMAC tag | 398 | 369 to 440 |
| BLAKE3 `keyed_hash` | 342 | 320 to 372 |
| AES-128 steps, CMAC tag | 296 | 289 to 394 |
| SHA-256 with a secret prefix | 192 | 176 to 214 |
| BLAKE3 multi-buffer, 300 sensors with 5 readings each | 51 | 49 to 62 |

| The product's functions, ns per reading | One lane | Multi-buffer |
|---|---|---|
| Tags: 1 sensor, 5 readings 10 s apart | 388 | 192 |
| Tags: 300 sensors, 5 readings 10 s apart | 385 | 51 |
| Tags: 1 sensor, 50 readings in one key period | 260 | 152 |
| Tags: 10 sensors, 50 readings in one key period | 258 | 44 |
| Parse, decode, digest and share of a one-block frame | 294 | 62 |

One at a time, SHA-256 wins because of its instructions, and BLAKE3 misses the budget by a factor of
three (679 ns with the frame). A chain is sequential, so one sensor cannot fill the lanes, but a
notary always has many sensors: batched, the total is 113 ns. Multi-buffer SHA-256 and AES with
parallel key schedules were not measured; the crates that we use offer neither, and writing them
would mean writing a primitive.

## What the format had to give

- `blake3`'s `hash_many` takes one key for all lanes and whole 64-byte blocks. So the BLAKE3 key is a
  public constant, the secret goes in the message, and messages are padded to a block. BLAKE3 has no
  length extension, so a secret prefix is a sound PRF.
- I first hashed frames at their natural length, which kept digests out of the lanes. Short frames
  are now padded and hashed under their own key.
- `hash_many` is public but outside the crate's stability promise. A test compares it with
  `keyed_hash` for every lane count.
- The first version ran lanes only across a sensor's 7 slots and left the notary on one lane, on the
  guess that hashing would not dominate a station. Profiles of a saturated station showed otherwise,
  and `compute_tags` now schedules chain steps across sensors.

On the sensor side the 7 slots share a vector. Taking a reading, framing it and checking the ack cost
533 ns in 60-block frames and 2,066 ns in one-block frames, the mock's ack included. In `pastnet
bench` the whole generator used 0.33 cores for 246,000 readings/s in 60-block frames.

## Choice

BLAKE3, multi-buffer, with run-time CPU detection.
