# Forgeries without a key kept a replaced origin's frames in the spool

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After a replacement, a sender without keys forged the indices that a relay still had to deliver. 34 of 485 readings, all of that origin, never left the spool.

**Cause.** The successor treated those frames as a substitute does: it checked no link tag, and took one block for an index, which was the forgery.

**Fix.** The successor checks the link tag with its inherited secrets, and stores such a block beside one that it could not check. The block still counts as a repair, so a found disk incriminates nobody and gets no ack.

**What failed.** For a declared origin, substitutes were allowed to take the frames that precede the slot's holder. With one forgery per index, 14 of 100 readings were still missing after 240 s. Forgeries for every member would defeat that anyway, so it was undone.

**Tests.** `spool_of_a_replaced_origin_drains_although_every_member_has_taken_a_forgery`, and `tests/known_bugs/verdicts/forgeries_displace_spooled_readings.py`.

**Cost.** One key derivation and one tag for each inherited secret, for a frame of the successor's slot that it cannot authenticate.

**What remains.** A dead origin, and one whose secret the successor may not use. A member would have to check the block by the witnesses of its neighbours before it stores it.
