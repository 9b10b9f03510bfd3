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
