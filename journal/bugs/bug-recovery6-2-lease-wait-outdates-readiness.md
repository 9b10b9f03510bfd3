# `replace-station` revoked a member on an outdated readiness check

**Found by** an independent tester (a model instance), in the new replacement leases.

**Symptom.** One member was dead, and a second died while the command waited for another machine's lease. The command then revoked a healthy third one, and the cell acked nothing.

**Cause.** The readiness check was repeated after the wait only if the set of unrevoked members had changed.

**Fix.** It is also repeated whenever the command has waited for a lease. A member can still die in the one read between the check and the revocation, which no check can exclude.

**Tests.** `member_that_dies_during_the_wait_for_a_lease_prevents_the_revocation` and `tests/known_bugs/tools/lease_wait_outdates_readiness.py`.

**Cost.** One more round of status requests and one more read of the records after a wait. Not measured.
