# A sensor with fragmented frames skips samples in an outage

**Found by** an independent tester (a model instance), on real processes. It is a regression against release 0.4.0.

**Symptom.** Four sensors with a 51-byte radio and a window length of 1 skipped about 280 of 580 samples in an outage of 120 s at a period of 1 s, 141 of 356 in 420 s
at 5 s, and 19 of 210 in 500 s at 10 s. With release 0.4.0 they skipped none at 1 s and 5 s.

**Cause.** A relay gives a receipt [only for the second reassembly](bug-sensors-9-mixed-fragments.md). While the link is down, one frame without a receipt is in flight, and
its second copy waits for the whole timeout of 4 to 17.4 s. Custody is therefore slower than sampling.

**Status.** Open. An attempt had the sensor send a fragmented block in two requests at once while the link is down, except on LoRa. The case then skipped 0 of 580 samples,
and 279 with the firmware of release 0.4.0. It is not included, because its run of `basin-jam` had not finished.

**Test.** The case `feed8-1`.
