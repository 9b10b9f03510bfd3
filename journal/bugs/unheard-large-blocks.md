# Unheard blocks were evicted, and stranded the readings before them (fixed for small radios)

**Found by** a test of three nights without relays. **Cause.** The growing runs evicted the newest unheard blocks. A small radio left space for them by an estimate, which a night's growth exceeded.

**Fix.** A small radio takes an unretained sample only if all unheard blocks, and the window that follows, fit in the part of the buffer that runs never take. That replaces the estimate.

| Three days at 10 s, `L` = 3 | Proved before | Taken and not proved | Proved after | Taken and not proved |
|---|---|---|---|---|
| 51 bytes, one channel, 30% loss | 5,220 | 12 | 5,095 | 0 |
| 51 bytes, three channels, 2% loss | 8,811 | 3 | 8,793 | 0 |
| 51 bytes, eight channels, 30% loss | 2,423 | 3 | 2,420 | 0 |
| 1,200 bytes, three channels, no loss | 8,889 | 11 | 8,889 | 11 |

**Cost.** Up to 2.4% fewer proved readings there, as skipped samples that the sensor reports.

**Test.** `all_readings_are_proved_after_relays_that_are_off_each_night_and_restarts`, whose case for `L` = 2 was the expected failure.

**What stays.** On a large radio the same reserve [skipped 107 samples](../retained-runs.md#blocks-that-no-station-has-heard) of `idle-holes`. It holds 9 blocks of eight channels, and 90 s without a receipt
do not tell a lossy radio from a night. Faster retries would, but then every silence of a minute skips samples; that was rejected on paper.
