# The thief of a sensor that missed three replacements can reuse its indices (open)

**Found by** the review of [the fix for unopened rekey messages](bug-sensors-13-unopened-rekey-messages.md). It has no case.

**Symptom.** A reading that is dated after the theft verifies at an index that the sensor had used for an undelivered reading. The thief could have destroyed that reading, and made the new one at an unused index.
What it gains is that the loss shows no gap in the indices, and that a copy of the genuine reading which arrives later is a `conflict`.

**Cause.** A rekey message holds the seed of the slot's index chain, and the thief opens it with the sensor's rekey key. It needs `q` slots that the sensor has missed or that are captured: `f` and `k`, or `q` and none.

**It is within the fault budget.** It was labelled otherwise, because `f` slots are unavailable to that sensor. But availability bounds only progress. The adversary may jam a sensor for any time, honest stations may be
replaced, and `k` may be captured, so every assumption of the threat model holds. The model therefore lists it as a limit of the promise about stolen sensors.

**Why no station can fix it for released firmware.** Slots 0 to 2 were replaced during a jam. Take two runs, each with a reading at index 3 after the sensor's genuine readings 0 to 2:

| | Honest sensor | Thief |
|---|---|---|
| The sensor | Took three readings, had no power, and then opens the messages | Took five readings, and was stolen. The thief sends the first three, and opens the messages |
| Slots 3 and 4 | Are honest, and find their witnesses valid | Are captured, and say so too |
| Slots 5 and 6 | Are captured, and say that theirs are invalid | Are honest, and find theirs invalid |

The thief has the successors' keys and those of slots 3 and 4, and can fill the other witnesses at random, which the successors cannot check. They thus see the same in both runs, also with inherited secrets.
The first reading has `q` honest, working slots and must verify. So the second does.

**Why a new message alone cannot.** The authority does not know the sensor's index, and a jammed sensor cannot tell it. A message that replaces the index chain must open with a key that the sensor holds,
and whatever the sensor then does to the seed, the thief can omit. So it gives the keys of all indices or of none.

**What would fix it for new firmware.** Neither was built.

| Design | Cost |
|---|---|
| A spare index chain for each future holder, advanced with every reading | 64 bytes of state and one hash per reading for each spare, and a limit on the replacements |
| A message that replaces only the link key and the time chain. The sensor keeps its index chain, so a thief lacks the used keys, and the retired station lacks the new time keys | Index chains need a secret of their own that passes to every successor, and the registry must say which sensors use it. That changes the key schedule, the bundles, the rekey message and the sensor state. A thief with `q` slots' disks of any age could still reuse indices |

## Why neither design ends it

Both were examined again, on paper, and again not built.

- **Keeping the index chain trades this bug for another within the fault budget.** Every past holder of a slot then has its index keys, and the sensor has the present time keys. Three members that were captured and
  replaced years apart, and two captured ones, let the thief of any sensor reuse indices. Today those three give it nothing once the sensor is rekeyed.
- **Tags under both chains** need the missed messages and those disks, so they are stronger than either. They take 448 of the buffer's 2,600 bytes, and a sensor with three channels retains only 22 minutes now.
- **`S` spare chains** move the attack from `f` missed replacements to `f + S`. A jam can outlast any number.
- **Each needs a new kind of state.** A thief opens the released messages unless the state lacks their key. Released firmware cannot use such a state, so the export, the rekey records and every notary need a second schedule.

A rule at the stations alone, that a successor first needs `k + 1` testimonies for a reading after its key proof, would end the attack below `n - k` missed replacements. But after four lost members one unavailable survivor would stop
every sensor, and a successor cannot tell how many messages a sensor has missed.
