# A relay outside the cell learned the encrypted values that it heard

**Found by** an independent tester of 0.6.0 (a model instance), on real processes: 8 of 8 values in under a second, with one `Spooled` message a guess.

**Cause.** A member dropped certified frames before any authentication, and answered an empty list differently. Reading the other paths showed five more comparisons with an unauthenticated reading:
the competing block that lifts `Misdirected`, the offered block that confirms a `Recheck`, the binding row and the substitute's own row in `classify_orphan`, and the witness check of a plain stretch.

**Fix.** See [outside-relays.md](../outside-relays.md). The case then learned 0 of 8 values.

**Tests.** `crates/notary/tests/sealing/stretches/outside_relay.rs`. Its four tests of guesses fail without the fix.

**What stays.** `guess-through-substitute`: one guess at an uncertified reading, at a member that knows nothing about the sensor's frames, or with a retired value secret.
