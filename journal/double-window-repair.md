# A reading stayed pending in a double window

**Found by** seed 708 of `simulate --long-outages`: one acked reading of a 0.5.0 sensor with a window of 2 never verified.

**Cause.** Its slot's witness was deferred into the second half of a double window. A member that had missed that frame asked its peers only for the first half, and dropped the second because other slots had certified its readings.
The slots' windows are staggered, so the neighbors reached a quorum without that member, and this reading did not.

**Fix.** The repair of a window whose witness is deferred covers the whole double window, which is still within the length that every release answers.

**Test.** `crates/sim/tests/regressions/old-firmware-pending-after-jam.toml`.

**Wrong guess.** That the replacement or the two declarations in that schedule were the cause.
