# What remains of stations2-4 and J15 (sensors6-1, 2, 3)

An independent tester (a model instance) found these after the fixes. The causes are from reading. All are open, and no fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| sensors6-1 | A sensor that has run before loses the proof of its first 10 readings after five replacements, also with new firmware | A working cell sends one rekey message for each frame. Three restore a quorum, so `emit_key_proof_blocks` never counts five. The unit test delivers all five at once | The expected failure sensors6-1 |
| sensors6-2 | A declared and replaced relay's `custody-keys` still forge receipts: 208 readings were lost in a jam | A custody key depends only on a member's link key, and any slot's is accepted | The expected failure sensors6-2 |
| sensors6-3 | A relay outside the cell gives no receipt for a fragmented frame, so the sensor skips samples in an outage. The new request byte fragments frames of exactly 51 bytes | Without the sensor's record the relay has no layout, and computes no block hashes | None |
