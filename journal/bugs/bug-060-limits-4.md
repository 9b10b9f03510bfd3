# One captured member set the gateway's as-of time back by a year

- **Found by** an independent tester of 0.6.0 (a model instance): 7 to 24% of the feed's responses had `has_more: false` and an `as_of` of an hour or a year ago.
- **Cause.** A proof states the `q`-th latest time. A range whose evidence two honest slots had yet to deliver counted exactly `q` slots, so the liar's time won. Only the one-off reader checked for that.
- **Fix.** Both use `compute_min_as_of_ms`. The follower discards a slot's proof whose time is earlier than `k + 1` slots allow, unless fewer than `q` others remain. The time itself is never raised.
- **Cost.** A member with an unconfirmed or late clock counts as absent while five others answer.
- **Test.** `two_stations_with_early_clocks_lower_no_proof` replaces a test that allowed a wrong first proof, and also checks the ranges' proofs. It failed without the check.
