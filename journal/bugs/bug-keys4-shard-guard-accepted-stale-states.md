# keys4: the guard for earlier shards accepted stale states

**Found by** an independent tester (a model instance), in the first fix of [sensors-2](bug-sensors-2-shards-by-rank.md).

**How it showed.** A `fleet` directory of an earlier release that had a state for every sensor of its shard was accepted, and forked sensors.

**Cause.** Those states can be old copies of sensors that another machine has run since.

**Fix.** Having every state no longer exempts a directory.

**Test.** `shard_of_an_earlier_release_is_refused_until_the_states_are_merged` in `crates/pastnet/tests/sensors.rs`.
