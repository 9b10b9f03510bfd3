# A recovery does not stop members that are only cut off (open)

**Found by** an independent tester (a model instance).

**Symptom.** Five members were cut off, and were named as lost. They went on acking readings that the new cell lacks.

**Why no fix is possible.** Those five and their sensors receive the same messages as in a partition of the other two, where acks are promised. A lease would tell the two apart, but only the
offline root key could renew it. A recovery that waited for an answer from one of the five would never end after a real loss.

**What limits it.** With fewer than `q` lost members, each of their quorums needs a survivor, and the command requires every survivor to store the revocations. It refuses if a quorum answers.
