# A sensor that restarts with a full buffer skips the key proof (open)

**Found by** an independent tester (a model instance), on real processes, after [the fix for used sensors](bug-sensors6-1-used-sensor-after-replacements.md).

**Symptom.** Four sensors lost power late in a backhaul outage, and were off during five replacements. Of their 240 acked readings after the restart, 60 stayed `pending`, as they did before that fix.

**Cause.** `emit_key_proof_blocks` runs once, at the first ack. A closing block never evicts, so in a full buffer it appends none, and nothing retries. `finish_key_proof` then takes the ack of the last
`2 L - 1` old blocks for that of the proof.

**Why it is open.** No fix was built. These were considered:

| Fix | Obstacle |
|---|---|
| Let the proof's blocks evict | It drops unacked readings for blocks without data, and does not help a buffer without receipts |
| Append the missing blocks after each ack | It needs a count beside `open_block_count`, which a shutdown also uses, in a state at its size limit. The first sample must also wait for the backlog, which can outlast the 30 s timeout. This is the one to try |

**Test.** The case custody8-1, an expected failure.
