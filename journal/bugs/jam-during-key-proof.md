# A jam amid a sensor's rekey messages costs its readings their proofs (open)

- **Found by** the simulator: 11 of 856 readings of `jam-after-five-replacements` never verified, without any faulty station.
- **Cause.** After `f` rekey messages the sensor leaves those slots' tags out until an ack has proved its time. It postpones its samples meanwhile, but only for eight timeouts.
- **Failed attempt.** [Provisional runs](../provisional-runs.md) kept the tags until that ack. All readings then verified, and no sample was postponed. But a thief could send those runs without the ack.
  A time that retired keys had set then verified even if their stations were declared, which those keys alone never achieved. The change was undone.
- **Tests.** The scenarios `jam-during-rekeying-of-five` and `jam-after-five-replacements`, and the case `jam_before_time_proof.py`, are expected failures.
- **The bound of `jam-during-rekeying-of-five` depends on one schedule.** The count is that of the samples of whichever sensors the jam finds between their third and fifth message: about 11 for each slow one, and 47 for each fast one.
  On the seeds 557 to 596 it is 0 to 118 with a mean of 23.5 before this round's changes of timing, and 0 to 100 with a mean of 23.8 after them. The scenario's own seed went from 10 to 60, beyond its bound of 44.
- **Left to try.** With `n - k` new members an origin could send all messages in reply to one request, as it does without a quorum. That would shorten the time in which a jam has this effect, and not end it.
