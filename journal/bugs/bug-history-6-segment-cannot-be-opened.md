# A segment that could not be opened was never repaired

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** With `open` of one segment failing with `EIO`, `status` showed nothing and the file stayed. Once the station had missed a seal, it exited at every start.

**Cause.** Only a failed read or a missing file counted as damage, and the comparison with a peer's segments passed the error on as fatal.

**Fix.** Any failure to open a segment counts as damage, and makes it needed. A peer's copy replaces it under a new inode.

**Test.** `segment_that_cannot_be_opened_is_replaced`.

**Cost.** A temporary failure to open a segment causes one needless copy.
