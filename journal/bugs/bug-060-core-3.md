# A relay outside the cell read the history of sensors that it never heard

**Found by** an independent tester of 0.6.0 (a model instance), on real processes: 4 of 4 sealed readings from their digests, in 2 s.

**Cause.** A coverage answer had an unkeyed hash of the readings. The only guard was a set in memory of the sensors that may encrypt, which a refill emptied, and which never had a plain sensor.
A query with an old key epoch also gave the digest of new readings under a retired disk's secret.

**Fix.** An outside relay gets a hash of the slot's witnesses, whatever the sensor and the epoch, so the guard needs no state. See [outside-relays.md](../outside-relays.md) for the options and the cost.
The case then read 0 of 4.

**Test.** `only_a_member_gets_the_digest_of_a_reading`.
