# A queued delivery limit overrode a newer one, while `configure` printed the newer one

- **Found by** an independent tester of 0.6.0 (a model instance). With a printed limit of 14 days, an outage of 85 s made 6 of 28 readings `late`.
- **Cause.** Verdicts order the limits by attestation. `configure` and the range of inherited secrets ordered them by issue time, and the outbox kept a superseded limit.
- **Fix.** `Registry::list_attested_limits` is the one order, for verdicts and `configure`. Inherited secrets take the longest limit that is in force or awaits its attestation. A queued limit is discarded if a later one is published,
  and so is an amendment, which applies by attestation too.
- **Not done.** An exhibit's report still names the attested limit that was issued last. That differs only in a deployment that 0.6.0 has left in this state.
- **Test.** `queued_delivery_limit_does_not_override_a_later_one`.
