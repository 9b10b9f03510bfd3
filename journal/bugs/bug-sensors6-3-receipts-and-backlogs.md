# Custody receipts that delayed a backlog, or were never sent (fixed)

**Found by** an independent tester (a model instance), from reading.

## A receipt extended a timeout to 48 s

**Symptom.** With over 32 buffered blocks, a captured station's receipt held a backlog frame for 48 s. [The earlier fix](bug-known-J16-forged-receipt-delays-backlog.md) left that.

**Cause.** The extension was to spare congested stations the retransmissions, and the sensor cannot tell an honest receipt from a captured station's.

**Fix,** in the firmware. No receipt extends a timeout. That of a backlog frame already doubles from 6 s to 48 s with every second failure, and relays do not forward a backlog that they cannot carry.

**Wrong guess.** That the extension could just go. On a small radio a sensor learned of a bad origin only when a later frame overtook the one that was held, and
`a_backlog_backs_off_from_origins_whose_frames_get_only_custody_receipts` failed. There a receipt for a frame of a long backlog now counts as a failure of its origin until the ack.

**Test.** `authentic_custody_receipts_do_not_delay_the_retransmission_of_a_long_backlog`.

**Cost.** A congested cell gets the first retransmissions earlier. With seed 0 the backlog of `backhaul-outage-45m` took 529 s of its 600, and that of `overload-narrow` 142 s, against 143 s.
Released firmware keeps the extension.

## A relay outside the cell gave no receipt for a fragmented frame

**Symptom.** A sensor whose frames need two packets skipped samples in an outage, unless it heard a member of its cell.

**Cause.** A receipt needs [two reassemblies of each block](bug-sensors-9-mixed-fragments.md). Without the sensor's record the relay has no window layout, and computed no block hashes.

**Fix,** in the relay, so for all firmware. A fragmented frame has one block. Without a layout the relay hashes its index, its timestamp and its encoding, which retransmissions repeat.

**Test.** `second_reassembly_of_a_block_confirms_its_custody_without_a_layout`.

**Cost.** As at a member, such a frame is sent and spooled twice. That includes a frame of exactly 51 bytes, which the request for a tag fragments.
