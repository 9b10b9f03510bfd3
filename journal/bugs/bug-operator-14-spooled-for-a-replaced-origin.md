# Spooled readings for a replaced origin were never delivered

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After `recover-cell`, 409 of 3,102 readings never arrived, 956 frames stayed in the spools, and `status` reported forged blocks from honest
survivors. A plain `replace-station` lost readings too, in 3 of 4 runs.

**Cause.** A successor lacks its predecessor's link keys, and deferred such frames for ever. It also took each window from before a sensor's rekeying, whose witness
it cannot match, for a forgery by the origin.

**Fix.** A successor treats a spooled frame of an earlier key epoch as [a substitute](bug-storage-3-spooled-for-a-dead-origin.md) does. It counts a mismatching window against an origin
only if that window is dated after the sensor's first valid witness for its own keys.

Readings from before their sensor had the keys of `q` present members are delivered, and still cannot verify.

**Test.** `spooled_readings_verify_after_their_origin_is_replaced_and_incriminate_nobody`, which fails without either part.

**Cost.** That of the substitutes.
