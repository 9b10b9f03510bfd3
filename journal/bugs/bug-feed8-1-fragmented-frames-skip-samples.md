# A sensor with fragmented frames skips samples in an outage

**Found by** an independent tester (a model instance), on real processes. It is a regression against release 0.4.0.

**Symptom.** Four sensors with a 51-byte radio and a window length of 1 skipped about 280 of 580 samples in an outage of 120 s at a period of 1 s, 141 of 356 in 420 s
at 5 s, and 19 of 210 in 500 s at 10 s. With release 0.4.0 they skipped none at 1 s and 5 s.

**Cause.** A relay gives a receipt [only for the second reassembly](bug-sensors-9-mixed-fragments.md). While the link is down, one frame without a receipt is in flight, and
its second copy waits for the whole timeout of 4 to 17.4 s. Custody is therefore slower than sampling.

**Fix.** While the link is down, the sensor sends a fragmented block without a receipt in two requests at once. The first does not count as a failure. The relay is unchanged, so
a receipt still needs two reassemblies. The tester's case now skips 0 of 580 samples, through members and through other relays.

**Still open.** Earlier firmware cannot be changed (279 of 580 skipped), and LoRa lacks the airtime for the copy. A receipt for the first reassembly would lose readings silently,
whereas a later reading reports skipped samples.

Packet loss defeats the fix (copy9-3): at 20%, with a period of 1 s, the tester measured 57% skipped samples, against 59% before it and 46% with 0.4.0. A receipt needs
four packets and the reply, and each miss costs a timeout. No case asserts that.

**Tests.** `sensor_with_fragmented_frames_skips_no_sample_while_stations_spool_them` skipped 443 of 600 samples without the fix. The case `feed8-1` shows the earlier firmware.
The two tests `*_gives_a_receipt_for_a_fragmented_frame` matched only the untagged receipt, and now require one that the sensor accepts.

**Cost.** After eight consecutive timeouts, also in a jam, such a sensor sends two frames per timeout instead of one.

**Later.** A tagged receipt covers every byte of its frame, so the sensor refuses one for fragments of two frames. The relay now gives it at the first reassembly, which serves firmware 0.5.0 on LoRa and
under packet loss. An untagged receipt names only the link tag, and still needs two.
