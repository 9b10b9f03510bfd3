# Two replacements at once cost the sensors a slot

**Found by** an independent tester (a model instance).

**Symptom.** Two machines each replaced a dead member of one cell. Both exited with 0, and one changed nothing. After it was repeated, no reading was acked with five members.

**Cause.** Both signed the same station id and key epoch. One slot change applied, but the notaries delivered either replacement's message, and a sensor opens one for each epoch.

**Fix.**

- A replacement writes its revocation to a quorum and then reads from one, so at least one of two sees the other. It waits for a revoked member with a lower id to be replaced. Beside one
  with a higher id it waits 15 s, in which that command publishes whatever it has signed.
- The notaries deliver only the messages of a tenure's latest key epoch (`Registry::list_rekeys`).
- The command fails if its station still holds a slot afterwards.

**Tests.** `replacement_is_not_signed_beside_that_of_a_lower_station_id` and `messages_of_an_overridden_replacement_are_not_listed`.

**What remains.** A command that stalls for 15 s between its last read and its write can still collide. A sensor that has opened the wrong message needs one more replacement of
the other slot. Replacements in two different cells can still get one station id.

**Cost.** Two interrupted replacements in one cell must be completed in the order of their ids.
