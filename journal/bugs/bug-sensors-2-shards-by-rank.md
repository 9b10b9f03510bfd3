# sensors-2: an added sensor moved others to another shard

- **Found by** an independent tester (a model instance).
- **Symptom.** One new sensor in cell 0 made both machines issue new states for the sensors of cell 1, and all were declared.
- **Cause.** A shard was the rank among all sensors modulo N.
- **Fix.** It is the sum of the cell and the sensor's number modulo N, which equals the rank in one cell. The new rule would itself fork an existing
  deployment of several cells. So a directory from an earlier release, which lacks the file `stable-shards`, is refused if there are several cells. The error says how to merge the directories.
- **Test.** `added_sensor_moves_no_sensor_to_another_shard` and `shard_of_an_earlier_release_is_refused_until_the_states_are_merged` in
  `crates/pastnet/tests/sensors.rs`.
- **Cost.** One upgrade step for sharded fleets of several cells. Shards can differ in size by up to one sensor for each cell.

The first guard also accepted a directory with every state of its shard, or whose shard was the same under the present registry. Another independent tester
(a model instance) forked sensors through both: such states can be stale copies, and the ranks of an earlier registry differ.
