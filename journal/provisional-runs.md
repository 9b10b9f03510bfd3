# Tags that wait for a proof of the time

## Problem

A tag can be computed only when its reading is taken, because the keys are then erased. Twice the sensor cannot know at that moment whether its clock is true: before its first ack, when only the issuer
has stated the time, and after `f` rekey messages, when retired keys may have. It left the tags out, or postponed the sample. Both lost data in runs without any false clock.

## Options

| Option | Result |
|---|---|
| Take no sample until the ack | Rejected on paper: it loses the values too |
| Tag at once, and mark the clock unknown | Rejected on paper: a clock that is ahead then verifies, as in release 0.6.0 |
| The issuer proves its time with the cell | Not built. It needs the network at the export, and does nothing for a rekeying |
| **Tag in the run alone, and withhold the run until an ack confirms the clock** | Built. It takes one bit of a run's prefix, and no station changes |

The monotonic clock links the ack to the earlier readings, so the comparison needs only the estimate and the drift. The stated error rises to 65,536 ms, because an ack's own bounds and the drift of
a long jam exceed the usual 8,192 ms. A run is provisional only if its blocks lack a quorum of tags, so zeroing all its witnesses never costs a proof that the blocks could have given.

**Wrong guess.** That the error bound suffices as the test. It released the tags of a clock that retired keys had set back by 20 s. The bound held, but an ack that contradicts the interval shows an attack, so it now discards them.

## The model

`ClockModel` follows one reading through rekey messages, forged and genuine acks, restarts and a wrong issuer. No false time gets a certificate, and one does without the comparison or without the erasure at a restart.

With a thief it finds one too: the thief skips the comparison. That needs a false clock besides the theft. The run arrives after the theft, so a declaration voids it.

- If retired keys set the clock, the attack is outside the assumptions, and the thief has the time keys of that false time anyway.
- If the issuer was ahead, the reading has an unknown clock, so its verified interval ends at its receipt and thus after the theft. The thief can make rows with such intervals anyway, with any values.

Neither holds for [a restart in a long jam](bugs/bug-060-L2.md), so the rule is not used there.

## Measured

| Simulated scenario | Before | After |
|---|---|---|
| `lora-withheld-acks`, readings without a proof | Up to 9, on four of five seeds | 0 on ten seeds |
| `jam-during-rekeying-of-five`, the same | 48 of 343 | 0 |
| `jam-after-five-replacements`, the same | 11 on the reported seed | 0 on twenty seeds |
| `pause-after-four-lost`, lost samples | 2 to 10 | 0 on five seeds |

On real processes with the C library, `jam_before_time_proof.py` left 16 of 54 readings `pending` after three replacements, and 17 of 21 of a new sensor. Now all 53 and all 21 verify. Each ran once.

## What stays

A restart before the ack breaks the link to the earlier clock: a long downtime hides a lead. A sample that no run retains has no provisional tags. With new keys for `n - k` slots the sensor still
waits for its key proof, because [a thief could make the same readings](bugs/bug-stations2-4-idle-sensor.md).
