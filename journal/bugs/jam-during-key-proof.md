# A jam amid a sensor's rekey messages costs its readings their proofs (open)

- **Found by** the simulator: 11 of 856 readings of `jam-after-five-replacements` never verified, without any faulty station.
- **Cause.** After `f` rekey messages the sensor leaves those slots' tags out until an ack has proved its time. It postpones its samples meanwhile, but only for eight timeouts.
- **Failed attempt.** [Provisional runs](../provisional-runs.md) kept the tags until that ack. All readings then verified, and no sample was postponed. But a thief could send those runs without the ack.
  A time that retired keys had set then verified even if their stations were declared, which those keys alone never achieved. The change was undone.
- **Tests.** The scenarios `jam-during-rekeying-of-five` and `jam-after-five-replacements`, and the case `jam_before_time_proof.py`, are expected failures.
