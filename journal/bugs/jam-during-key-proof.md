# A jam amid a sensor's rekey messages cost its readings their proofs

- **Found by** the simulator: 11 of 856 readings of `jam-after-five-replacements` never verified, without any faulty station.
- **Cause.** After `f` rekey messages the sensor left those slots' tags out until an ack had proved its time. It postponed its samples meanwhile, but only for eight timeouts.
- **Fix.** [Provisional runs](../provisional-runs.md). The postponement is deleted, which also ends the skipped samples of `pause-after-four-lost`.
- **Wrong guess.** That no fix exists, because the cell cannot tell a true clock from a forged one. The sensor can, at its next ack.
- **Tests.** `samples_of_a_jam_after_three_rekey_messages_get_witnesses_only_if_an_ack_confirms_their_time`, and the scenarios `jam-during-rekeying-of-five`, `jam-after-five-replacements` and `pause-after-four-lost`.
  The case `jam_before_time_proof.py` runs on real processes, and half of the random schedules with a recovery now have such a jam.
- **Cost.** Those readings state a clock error of 65,536 ms, and take one more frame.
- **What stays.** A restart before the ack, as `restart-before-time-proof`, and the wait for a key proof after `n - k` new keys, as `wait-for-keys-skips-samples`.
