# Tags that wait for a proof of the time (rejected)

## Problem

A tag can be computed only when its reading is taken, because the keys are then erased. Twice the sensor cannot know at that moment whether its clock is true: before its first ack, when only the issuer
has stated the time, and after `f` rekey messages, when retired keys may have. It leaves the tags out, or postpones the sample. Both lose data in runs without any false clock.

## Options

| Option | Result |
|---|---|
| Take no sample until the ack | Rejected on paper: it loses the values too |
| Tag at once, and mark the clock unknown | Rejected on paper: a clock that is ahead then verifies, as in release 0.6.0 |
| The issuer bounds its time by the cell's clocks | Not built. It is sound, but needs a running cell at the export, and a mark in the state that released firmware does not load. It does nothing for a rekeying |
| Tag in a *provisional run* alone, and withhold that run until an ack confirms the clock | Built in commit 3e21d78c, and **undone**: a thief gets a false `verified` |

## What provisional runs gained

The monotonic clock links the ack to the earlier readings, so the sensor can compare them. It zeroed the run's witnesses if the ack contradicted the clock, and at a restart.

| Simulated scenario | Without | With |
|---|---|---|
| `lora-withheld-acks`, readings without a proof | Up to 9, on four of five seeds | 0 on ten seeds |
| `jam-during-rekeying-of-five`, the same | 48 of 343 | 0 |
| `jam-after-five-replacements`, the same | 11 on the reported seed | 0 on twenty seeds |
| `pause-after-four-lost`, lost samples | 2 to 10 | 0 on five seeds |

On real processes with the C library, `jam_before_time_proof.py` left 16 of 54 readings `pending` after three replacements, and 17 of 21 of a new sensor. With provisional runs all 53 and all 21 verified. Each ran once.

## Why both uses were undone

Only the sensor makes the comparison, and no station can check it. A thief skips it, and sends the run from the flash. `ClockModel` finds that for each use alone, and finds no false time without provisional runs.

- **Before the first ack.** If the issuer's clock was ahead, the thief waits until the timestamps have come. Readings that were taken earlier then verify with a false lower bound.
- **After `f` rekey messages.** This use could have stayed if the same captured keys, without a theft, had already given each false `verified` that it allows. They had not. Retired keys set the false time, but it verified only under the
  old tags: within a delivery limit of the replacements, and unless those stations were declared. It now also takes a disk that is falsely recorded as erased. A provisional run has tags under the *successors' own* keys,
  so a stolen one verifies although the retired stations are declared, their disks are recorded as not erased, or that limit has passed.

**Wrong guess.** That this is harmless, because a thief can make readings with those timestamps anyway. The thief's readings have new indices. A provisional run adds proofs for indices and key periods
that the sensor has already left, and that it had refused to prove. A declaration from the theft on voids both, but only once somebody makes it.

## What a sound fix needs

Whatever the sensor can send after an ack without a secret from that ack, its thief can send without the ack. So either the time is proved before the reading, or the stations make the comparison. They cannot:
the age of a reading rests on the sensor's monotonic clock, which the thief states freely. [A restart in a long jam](bugs/bug-060-L2.md) has the same obstacle.
