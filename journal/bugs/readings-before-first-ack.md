# The readings before a new sensor's first ack never verify (open)

- **Found by** the third seed of `lora-withheld-acks`, when the scenarios began to run on several seeds. It is a regression of [the fix for a wrong issuer's clock](bug-060-capture-3.md).
- **Cause.** That fix gives no tags to a reading whose time only the issuer has stated, also if the issuer was right. It stays, because a false `verified` is worse than a `pending`.
- **Failed attempt.** [Provisional runs](../provisional-runs.md) kept the tags until the first ack showed that the clock was not ahead. All readings then verified. But a thief could send those runs
  without the ack, and misdated readings verified if the issuer's clock was ahead. The change was undone.
- **Left to try.** The issuer bounds its time by an answer of the cell, and marks the state as proved. That needs a running cell at the export, and a state that only new firmware loads.
- **Tests.** The scenario and the case `jam_before_time_proof.py new` are expected failures. `thief_gets_no_certificate_for_a_stored_reading_with_a_false_time` checks the model of the rule that stays.
