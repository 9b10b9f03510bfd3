# A relay gave a custody receipt for fragments of two frames

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** With frames of two fragments, 20% packet loss and an outage, 7 and 16 of about 18,000 evicted readings reached no station.

**Cause.** One byte tells a sensor's datagrams apart, and an incomplete one never expired, so one leftover fragment in 256 joined the next frame. The relay spooled
the result, whose link tag is invalid, and sent a receipt. It then took the block as known, and stored no intact retransmission.

**Fix.** Released firmware fixes the fragment's format, and a relay has no key, so no single reassembly can be trusted. A reassembled frame is spooled, but gets a receipt only
if each of its blocks was spooled before, and the spool keeps both frames. An incomplete frame also expires after 4 s, which is less than a sensor's timeout in an outage.

Expiry alone was rejected: a sensor sends its next frame at once after another relay's receipt, so two lost fragments in a row still join two frames.

What remains needs a join within those 4 s and a second coincidence: both copies of a block are joined, or the foreign fragment holds the same bytes of the block as the lost one.

**Test.** `fragments_of_two_frames_get_no_receipt_and_do_not_displace_the_intact_frame`.

**Cost.** In an outage a fragmented frame is sent and spooled twice, so its sensor can skip more samples. [A relay without the sensor's definition](bug-sensors6-3-receipts-and-backlogs.md) compares whole
encodings. Frames of one packet are unaffected.
