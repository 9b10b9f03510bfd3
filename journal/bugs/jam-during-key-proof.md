# A jam amid a sensor's rekey messages costs its readings their proofs (narrowed)

- **Found by** the simulator: 11 of 856 readings of `jam-after-five-replacements` never verified, without any faulty station.
- **Cause.** After `f` rekey messages the sensor leaves those slots' tags out until an ack has proved its time. It postpones its samples meanwhile, but only for eight timeouts.
- **Failed attempt.** [Provisional runs](../provisional-runs.md) kept the tags until that ack. All readings then verified, and no sample was postponed. But a thief could send those runs without the ack.
  A time that retired keys had set then verified even if their stations were declared, which those keys alone never achieved. The change was undone.
- **Fix for five or more new members.** The origin sends the third message only [with the ack](../paced-rekeying.md#the-messages-with-their-ack) that proves the time. On 40 seeds of `jam-during-rekeying-of-five`
  the readings without a proof fell from 1,005 on 23 seeds to 22 on 2. It also fixes random seed 728, in which outages kept one survivor away for the whole hold, and firmware 0.5 then sampled between its third message and the ack.
- **Cost.** The third message waits for a request to an origin whose keys the sensor has, for at most 15 s at each other origin. A successor syncs its log for a challenge that it used to refuse.
- **Tests.** `readings_are_certified_if_a_jam_starts_after_the_third_rekey_message`, and the scenario `jam-during-rekeying-of-five`.
- **What remains.** The ack of that reply can be lost, or stay out for 15 s. The case `jam_before_time_proof.py`, which drops the acks, is an expected failure.
