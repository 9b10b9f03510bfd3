# The readings before a new sensor's first ack never verified

- **Found by** the third seed of `lora-withheld-acks`, when the scenarios began to run on several seeds. It was a regression of [the fix for a wrong issuer's clock](bug-060-capture-3.md).
- **Cause.** That fix gave no tags to a reading whose time only the issuer had stated, also if the issuer was right.
- **Fix.** [Provisional runs](../provisional-runs.md): the first ack shows whether the clock was ahead, and releases the tags if it was not.
- **Tests.** `first_ack_releases_the_witnesses_of_an_unknown_clock_only_if_that_was_not_ahead`, the scenario, and the case `jam_before_time_proof.py new`.
- **Cost.** The readings verify only after that ack. As in release 0.6.0, they must arrive within 35 minutes of their timestamps, which count from the state's issue.
- **What stays.** A restart before the first ack, as `restart-before-time-proof`.
