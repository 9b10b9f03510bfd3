# Values are private on the air

## Problem

Anybody with a receiver could read every value. The fix may add no byte to a frame, use only hashing and symmetric keys, and must survive a restart, a rollback of the flash and a rekeying.
Every member must be able to decrypt, because a substitute takes the spooled frames of a dead origin.

## Cipher

| Option | Result |
|---|---|
| A key stream from the index and the timestamp | The first sketch, and unsafe. A sensor without a clock continues from the last time in its state, so a rollback repeats both with another value |
| A key stream from the header and the link tag, as a synthetic IV | Safe, and one hash. But a relay could then not pass on a reading without its frame |
| **A four-round Feistel network over each payload, tweaked by the index and the timestamp** | Four hashes. There is no key stream, so a repeated tweak shows only equality |

The halves of a 3-byte payload have 12 bits. Such networks fall to many messages under one tweak, and a tweak here has one, or one more for each rollback. Two payloads under one tweak collide in a half with
a probability of about 2^-12. A run is one block of the same cipher, because its differences would show the values.

The range selector is an unkeyed hash of up to 32 blocks, whose other fields are on the air. For a short range it would confirm a guessed value, so it is encrypted too. Witnesses, gap checks and shares have keys already.

## Who decrypts

The origin, once. The other slots, the log and the seals get plain frames, so they compress as before and a replay needs no key. The link tag covers the bytes on the air, so an origin can tell a genuine frame whose
secret it still lacks, which it defers, from a corrupt one. The shares cover the plain frame. A sensor therefore keeps a receipt code beside each attempt's digest, which with the key takes 32 bytes of its buffer.

## Keys

| Option | Result |
|---|---|
| Derive the key from the origin's link key, and let the members exchange those | Needs no state or record. But the keys of a new epoch or sensor never leave an origin that is already dead, which is when they are needed |
| One secret for each cell in the keys directory | An old cell would need a file on every station, and a retired disk would decrypt for good |
| **One secret for each cell and key epoch, wrapped in a record under each slot's secret** | It spreads like any record, and a replacement, a recovery or `migrate` adds it |

The record also holds the earlier secrets, for spooled frames and for sensors that have missed replacements. The sensor's next key comes in its rekey message. Released firmware needs the old message unchanged, and the
authority does not know a sensor's firmware, so the record has both. A key that was merely appended could be altered by a relay, which would leave the sensor unreadable for good.

A sensor never falls back to plain frames, or a jammer could make it. For the same reason a state without a key gets none by radio.

## What stays

- Lengths show. Hiding them takes bytes.
- A general frame has the options byte of version 3, so it is one byte longer than in version 2.
- The value key is not forward-secure within a key epoch, because a member must decrypt any old reading.
- A captured member reads its cell's values, as it does from its disk.
