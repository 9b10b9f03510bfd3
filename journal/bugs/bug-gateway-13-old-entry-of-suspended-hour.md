# gateway-13: an old replica entry hid verified readings

**Found by** an independent tester (a model instance).

**How it showed.** An hour's entry from the time of its suspension was put back after the hole had been filled. `readings` then lacked 4 verified
rows, with status 200.

**Cause.** Only the series' entry said that the range was open. The hour's entry was not true on its own.

**Fix.** The entry marks the runs of a suspended range as provisional. Where the series has no open range they count as absent, and the range is read
again.

**Test.** `the_entry_of_a_suspended_range_is_a_gap_once_the_range_has_closed` in `crates/gateway/src/replica/history.rs`.

**Cost.** The replica's format is version 3, so an existing replica is rebuilt.
