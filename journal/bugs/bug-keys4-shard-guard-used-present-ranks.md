# keys4: the guard for earlier shards compared the present ranks

**Found by** an independent tester (a model instance), in the first fix of [sensors-2](bug-sensors-2-shards-by-rank.md).

**How it showed.** A `fleet` directory of an earlier release was accepted because its shard was the same under both rules, and forked sensors.

**Cause.** The comparison used the present registry. The earlier release had ranked the sensors of an earlier one.

**Fix.** With several cells, every shard of an earlier release is refused until the directories are merged.

**Test.** `shard_of_an_earlier_release_is_refused_until_the_states_are_merged` in `crates/pastnet/tests/sensors.rs`.
