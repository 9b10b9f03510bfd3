# One worn flash bit hung the firmware, and a failed erasure left keys

**Found by** an independent tester (a model instance), with the unchanged store on a flash model.

**Symptom.** With one bit that no longer erased in a segment's first record, `store_save_state` erased that segment 10,000 times and tried no other. The tester also noted that the
store did not read back the destruction of the previous state. On the flash model, a supply sag then left old keys.

**Cause.** Every retry took the segment after the current one, and only the new record was verified.

**Fix.** A failed segment is destroyed and the next one tried. A zeroed state that does not read back closes its segment, and the save is repeated, which erases it. An erasure that does not
read back is followed by zeroing the segment. If that fails too, up to 16 later saves sweep the ring. Loading always sweeps, because a skip can put leftover keys in any segment.

The stations have no part in this, so devices in the field keep both faults.

**Tests.** In `tests/radio/state_store_test.c`: `test_power_failures` with six worn segments, and `test_failed_key_erasure`.

**Cost.** Each reset reads the whole ring, and each save reads the previous state once more. The erasure counts are unchanged. The test takes about 90 s of CPU time.
