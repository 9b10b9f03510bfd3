# Two concurrent recoveries shared their successors' ids

- **Found by** a tester of the operator's tools.
- **Symptom.** Both exited with 0, and one cell stayed without a quorum for good.
- **Cause.** `recover-cell` took no lease, because its cell has no quorum to store one.
- **Fix.** It sends its lease to every member that answers, in all cells, and reads them all, just before it commits. If a station was defined meanwhile, it signs the recovery again. It sends the new definitions the same way at once, because their publication can outlast the lease.
- **Cost.** One more read of all cells, which waits 8 s for the lost members, and at least 30 s beside another machine. Two machines that reach no common member still cannot see each other.
- **Wrong guess.** It first signed again after every wait. With an archive that takes longer to read than a lease lasts, two machines would have overtaken each other forever.
- **Test.** The case `recovery/concurrent_recoveries_share_ids.py`.
