# A restored backup can fork the log for a minority of its cosigners (open)

- **Found by** the writer's fault tests.
- **Cause.** After a restore of both the archive and the mirror, only a cosigner that signed the lost entries knows of them. Its answer to `add-checkpoint` is an unsigned size.
- **Why the writer does not wait for it.** That answer is the same as a faulty cosigner's, and `one_faulty_cosigner_delays_neither_the_log_nor_the_quorum` requires that a restarted writer goes on.
  A writer that waited would miss the logging delay of every new seal, for every policy. A signed tree head as proof would not help either: the entries may exist nowhere any more, and the log would stop for good.
- **What is left to try.** Showing a tree head to a cosigner only after a copy outside the backup has its entries. That needs such a copy to be configured.
- **Test.** `a_restored_machine_keeps_a_cosigner_that_alone_signed_the_lost_entries`, with `should_panic`.
