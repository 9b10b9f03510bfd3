# A clone hid its fork behind junk

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A clone used the next 50 indices, and sent three junk blocks for each through every origin. The original's 40 readings were all refused, and no declaration followed.

**Cause.** Only stored blocks were compared with a witness, and a thief can reach every limit on those.

**Fix.** A slot keeps each origin's last 128 refused blocks that contradict a binding reading, in memory only. Once a second it searches two of each origin's newest windows, among
those blocks and the stored ones. That covers the limit per index and the quotas, a clone that has skipped ahead, double windows, and junk at only some indices of a window.

Refused blocks can be tried for one window without limit. A match therefore counts with all failed guesses for its sensor, not with those of one search.

**Rejected.** Evicting the junk: it got shares, and a slot cannot tell it from an acked branch whose window is incomplete. Checking each refused frame on arrival: a captured origin
could then cause unbounded hashing.

**Test.** `fork_is_found_in_blocks_that_junk_excludes`.

**Still open.** A thief who keeps sending junk through every origin, several times a second, can displace the original's blocks. That is as strong as jamming it.

**Cost.** At most 896 rows of memory, and 14 searches a second.
