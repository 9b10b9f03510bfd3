# Giving up the newest seal stopped the cell

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After the operator deleted a seal without a copy and its catalog entry on every member, as the manual says, all seven disks were stale and each waited for five intact peers.

**Cause.** The log names the last seals, up to 16 of them. One without a file and an entry counted as proof that `segments/` and `catalog/` were lost or rolled back.

**Fix.** That proof is needed, so the two cases are now told apart. Each catalog directory has a list of its last 32 seals. A loss or rollback of the directory takes the list along, and the
deletion of one entry does not. A logged seal that is only in the list was given up, and counts like any older one.

| Option | Result |
|---|---|
| Ignore a missing logged seal | Rejected: a member would copy from `q - 1` peers after a rollback, which can miss every honest holder |
| Serve once all peers lack it too | Rejected: one dead member would still stop the cell |
| A time in place of the list | Rejected: a clock that was ahead would hide later rollbacks |

**Tests.** `cell_serves_after_every_member_has_given_up_a_recent_seal` failed without the fix. `loss_or_rollback_of_the_segments_with_their_catalog_is_stale` guards the proof, and passes
with and without it. The tester's script and its control pass.

**Cost.** One more file replacement for each seal; not measured. A member must have started once with this release before its newest seal is given up ([stale6-2](bug-stale6-2.md)). A cell that is already stopped needs `recover-cell`.

**L25 stays.** Reads of a seal without a copy fail until it is given up. That takes more than `f - 1` lost disks and the archive, and a member that gave it up by itself would answer
with a range that is silently incomplete. The other half of L25, a cell that is lost just after a replacement, concerns the archive and was not examined here.
