# A slot signed an outlined proposal without comparing it

**Found by** an independent tester (a model instance), who read it in the notes of release 0.4.0. No failure is known.

**Cause.** If a slot had built all leaves of a proposal from its own certificates, it skipped `compare_leaves`. Only a debug assertion checked that the result was the same.

**Fix.** Every proposal is compared with the ledger before it is signed.

**Test.** None is new. The assertion never failed in a test, so no input is known that tells the two apart.

**Cost.** One more pass over the readings of each large seal.
