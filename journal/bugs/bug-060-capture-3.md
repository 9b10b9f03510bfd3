# Readings that were dated 50 minutes ahead verified with an error of 66 s

**Found by** an independent tester of 0.6.0 (a model instance), on real processes. The operator's machine was ahead when it issued a sensor's state, and 10 of 10 readings verified once their timestamps had passed.

**Cause.** The sensor had no time key for the present, so it dated its readings at its earliest key. An error above 2^21 ms is encoded as an unknown clock. For that class the notary skipped the check against the
arrival and raised the receive time to the timestamp, and the verdict took the timestamp for a lower bound. Nobody had checked that it is one.

**Fix.** Each party now checks that.

| Party | Rule |
|---|---|
| Notary | No vouch for an unknown clock that arrived 2 s or more before its timestamp, also if the rest of its window comes later. Its receive time is therefore never raised |
| Verdict | Such a receipt is `clock_unknown`. 0.6.0 raised every earlier receipt to exactly the tolerance before the timestamp, so this corrects stored verdicts if `clock_tolerance` is at least the default of 2 s |
| Sensor | No tags for an unknown clock unless an ack has shown that the stored time has come, and the timestamp is at most 65,536 ms ahead. The state remembers the former in version 6 |

The verdict's rule is not monotonic in the receive time. That is safe, because the time of a proof is at least one honest slot's, and no present notary signs such a receipt.

**Wrong guess.** That the notary's check suffices. A jam that lasts until the timestamp hides the early arrival, so only the sensor can prevent that case. Released firmware keeps it.

**Tests**, each seen to fail: `unknown_clock_gets_no_vouch_if_*`, `reading_that_is_further_ahead_than_its_payload_can_state_gets_no_valid_witness`,
`unknown_clock_gets_no_valid_witness_until_an_ack_has_shown_that_the_stored_time_has_come`, and the exhibit `unknown-clock-received-before-its-timestamp` for both verifiers.

**Cost.** Such readings stay `pending` and then expire. So do those of a sensor whose very first start is in a jam, up to its first ack; they verified only within 35 minutes of the state's issue.
A stored reading that was 2 to 65 s ahead becomes `clock_unknown`, although its error covered that: the evidence does not tell it from one that was an hour ahead.

**What stays.** For a known clock the receive time is still raised to the tolerance before the timestamp, by up to the stated error. The end of service rests on that, and the raise is never in a thief's favour.
