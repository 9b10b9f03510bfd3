# Queries accepted signatures that stations and exhibits refuse

**Found by** an independent tester (a model instance), who reproduced on real processes what [signatures.md](signatures.md) had accepted.

**Symptom.** A captured member signed with the identity as the point `R`. Queries then failed, because the stations refused the certificates that the reader wrote back.

**Cause.** Queries without evidence used Ed25519's batch equation, and everything else the strict single check.

**Fix.** The batch equation is gone. Large sets of signatures are still verified on all cores.

**Test.** `signature_with_a_small_order_point_is_rejected_among_many`.

**Cost.** By the earlier measurement, 3.0 s of processor time instead of 1.8 s for a sensor's year of seals.
