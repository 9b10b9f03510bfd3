# dashboard-7: a slow sensor's last reading was "never" after a restart

**Found by** an independent tester (a model instance).

**How it showed.** After a checkpoint and a restart of each station, a sensor with a period of a minute was silent, with no last reading. The last
reading could also be the time of a closing block.

**Cause.** A notary took the time from its rows. With a window length of 1 a seal prunes them all, and a checkpoint keeps only the closed ranges.
Closing blocks counted as readings.

**Fix.** The status report also uses the end of the last closed range, and skips closing blocks. With a window length above 3, or witnesses under 8
bytes, a seal can prune the reading before them; [dashboard-17](bug-dashboard-17-shutdown-time.md) fixed that.

**Test.** `newest_timestamp_is_restored_from_a_closed_range_without_rows` and `newest_timestamp_is_not_that_of_a_closing_block` in
`crates/notary/src/ledger/series/tests.rs`.

**Cost.** A status report decodes up to three windows of payloads for each sensor.
