# clients-3: a temporary write failure made the gateway hide verified readings

**Found by** an independent tester (a model instance).

**How it showed.** The gateway's writes failed for 110 s while it read four late readings of a suspended range. Afterwards `readings`, `summaries` and a
new copy of the feed lacked them, with status 200.

**Cause.** The hour kept its entry from the time of the suspension, which looked closed, and a later store recorded the range as closed.

**Fix.** That of [gateway-13](bug-gateway-13-old-entry-of-suspended-hour.md): the entry is provisional, so the range is read again.

**Test.** `the_entry_of_a_suspended_range_is_a_gap_once_the_range_has_closed` in `crates/gateway/src/replica/history.rs`.

**Cost.** None beyond that fix.
