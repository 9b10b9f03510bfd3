# A frame with a corrupt link tag displaces its retransmission in the spool

- **Found by** an independent tester (a model instance).
- **Symptom.** With three members down and a corrupt last byte in 10% of the frames, 2 of 147 and 4 of 146 readings were lost. With those frames
  dropped instead, none was.
- **Cause.** From reading: `Spool::append` identifies a frame by its blocks. The corrupt frame makes them confirmed, so the intact one gets a receipt
  and is not stored.
- **Fix.** The [new spool](spool.md) stores every frame that gets a receipt. We had feared that retransmissions would fill it, which held only for its old limit.
- **Test.** `readings_verify_although_a_copy_with_a_corrupt_link_tag_precedes_each_frame`.
- **Cost.** The probes of slow sensors take space on disk.
