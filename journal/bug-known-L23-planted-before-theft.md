# A reading that was planted just before a theft verified

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A sensor died, and an origin sent a reading in its name with invalid witnesses. A thief opened the sensor seconds later and sent the valid ones. The reading verified with a
`received_at` before the compromise time.

**Cause.** A notary signed the time at which it had first stored the reading, although that block's own witness was wrong.

**Fix.** The reading whose block carries this slot's witness gets the time at which the valid witness arrived. With a `window_length` of 1 that is every reading.

**Test.** `reading_planted_with_an_invalid_witness_gets_the_time_of_the_valid_one`.

**Still open.** With a longer window, most slots' witnesses travel in later blocks. Such a slot sees the same blocks at the same times whether a living sensor sent the reading or an origin
planted it, so no rule accepts only the first. Signing the time of the window's last block for every reading would end it. `received_at` would then be one or two sample periods after the arrival for
most readings, and a sensor's last acked readings before any compromise time would be `unverifiable`. `limits/planted_inside_window.py` shows what remains.

**Attempt.** With that rule (`is_prompt` always false in `vouch.rs`), the script and 300 simulator seeds passed. It was not adopted: it changes most readings' `received_at`, and its effect on
the size of seals, on narrow links and on the checks with real processes was not measured. It is the fix to try next.

**Cost.** A captured origin that alters a block's witnesses can delay its receive time until the genuine block arrives.
