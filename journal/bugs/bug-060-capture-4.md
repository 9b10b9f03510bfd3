# One burst from stolen sensors stopped their cell

**Found by** an independent tester of 0.6.0 (a model instance), on real processes. After 47,740 windows from 20 stolen sensors, dated in later centuries, no honest reading verified, also after a restart.

**Cause.** An unknown clock skipped the check against the arrival, so each valid window waited for its time and was hashed again every second. A stated error of 35 minutes had the same effect for that long.
Invalid windows were hashed only once, but all in one pass, and again at each restart.

**Fix.**

- A window that arrived before its timestamps is rejected without hashing.
- A valid window or run that is dated ahead is not evaluated before its second, unless it gets another block.
- Checks that need a seek share a budget of chain steps. Cheap ones, and two of each sensor and pass, are exempt, so a spent budget stops no fresh reading.

The quotas on candidates already bounded the memory. The budget applies to replayed windows too.

**Results.** With only the last two rules and a budget of 2^20 steps, the case verified 20 of 20 honest readings. On disks that 0.6.0 had filled, the cell had its quorum 90 s after the upgrade.
With all three, the case passed again, and each station used at most 0.01 of a core 80 s after the burst.

**Wrong guess.** That the budget suffices. On a loaded machine it took 0.4 of a core for over two minutes, five times the estimate. The budget is now half of that, and the first rule spares the case's windows.

**Tests.** `valid_window_is_not_checked_again_before_its_timestamps` and `distant_windows_are_checked_within_a_budget_and_delay_no_earlier_window`, both seen to fail, and `window_that_is_dated_far_ahead_is_not_hashed`.

**Cost.** A backlog that goes through the origins gets about 500 holes a second checked, besides two of each sensor and pass. While a thief's windows use the budget, it gets only the latter.
