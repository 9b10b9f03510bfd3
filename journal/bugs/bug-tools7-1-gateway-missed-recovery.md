# A running gateway missed the recovery of a cell that had lost all its members (tools7-1)

**Found by** an independent tester (a model instance).

**Symptom.** In a deployment of two cells, the gateway answered 503 for the recovered cell and archived nothing of it until a restart.

**Cause.** A follower gets the records of other followers only when it yields an update or an error, and only a failed response caused an error. If it got the
members' revocations before the recovery record, it polled nobody and never yielded again. The same held with too few survivors that all answered.

**Fix.** The follower also checks for a failure at the start of each round, so revocations that leave no quorum give an error in every round.

**Test.** `each_round_is_an_error_while_revocations_leave_no_quorum`.

**Cost.** None.
