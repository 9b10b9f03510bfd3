# A recovery does not stop members that are only cut off (open)

**Found by** an independent tester (a model instance).

**Symptom.** Five members were cut off, and were named as lost. They went on acking readings that the new cell lacks.

**Why no fix is possible.** Those five and their sensors receive the same messages as in a partition of the other two, where acks are promised. A lease would tell the two apart, but only the
offline root key could renew it. A recovery that waited for an answer from one of the five would never end after a real loss.

**What limits it.** With fewer than `q` lost members, each of their quorums needs a survivor, and the command requires every survivor to store the revocations. It refuses if a quorum answers.

**What is fixed.** They also went on after the partition had healed, because no station in service accepts a revoked key, so nobody told them. The gateway now sends
each lost member the revocations of all, every 30 s until it has stored them. It then closes its connections to the others. The test is
`members_that_were_only_cut_off_ack_nothing_once_the_gateway_reaches_them`. The cost is one failed connection attempt for each lost member every 30 s.
Letting stations do it would need them to talk to revoked keys. The readings that were acked meanwhile stay only on those members' disks.

**Why it exceeds the fault budget.** The loss needs a quorum that runs on while the operator, and the survivors, cannot reach any of its members. That is `q` members cut off, where a
cell is built for `f - 1`, and an operator who then states that they are destroyed. With three or four named as lost, they ack nothing without a survivor, which holds their revocations.

[Inherited secrets](inherited-secrets.md) do not help. Those sensors have dropped the acked blocks. Accepting the old members' later signatures instead would let five found disks sign anything.
