# An old frame shortened a catch-up's copy of uncertified blocks

**Found by** reading, during the attempt at [J1](bug-J1-blackout-beside-injector.md), and reproduced in the in-memory cell.

**Symptom.** A restarted member with an intact disk caught up without any of the three uncertified blocks that a peer had stored while it was off.
It had acked none of them, so no acked reading was lost; the cell had one copy fewer.

**Cause.** An intact disk copies the blocks that its peers stored since the latest `stored_s` of its vouched rows. It read that time when each copy began. A packed row has no
witnesses, so a repeated frame restores them and gives the row its own, present `stored_s`.

**Fix.** The time is also read after the replay, and the earlier of the two applies. A catch-up therefore copies at least what it did before.

**Test.** `old_frame_that_arrives_during_a_catch_up_does_not_shorten_the_copy_of_blocks` failed without the fix, and passed without the repeated frames.

**Cost.** One more pass over the unpacked rows at each start.

**Remains.** A second restart before that catch-up ends replays the repeated frame, and so reads the later time.
