# A captured member can add invented rows of a declared sensor to the replica

- **Found by** an independent tester (a model instance), from reading. It has not been reproduced.
- **Symptom.** If the other members do not suffice for a quorum, the follower evaluates a captured member's oversized listing, and the replica stores
  all its rows of a declared sensor.
- **Cause.** Default output shows that sensor's refuted rows, so the limit on omitted rows does not apply.
- **Why it is open.** Limiting the rows that at most `k` members list was rejected on paper. In such a quorum, an acked side of a fork can be listed
  by one honest member alone, so the flood could displace it while the feed calls its copy current. No code was tried.
