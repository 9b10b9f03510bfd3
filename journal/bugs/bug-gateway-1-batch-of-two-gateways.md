# gateway-1: the feed lost rows and declarations when two gateways served one batch

**Found by** an independent tester (a model instance).

**How it showed.** With requests going to gateways A, B and A while `has_more` was true, 56,594 tainted rows stayed `verified` in the copy, and in a
second case 53,094 rows were missing. The feed called the copy current.

**Cause.** A batch kept the mark of the process that had begun it. A took that mark as exact, although B had sent a part from an older or incomplete
replica.

**Fix.** A process that resumes another's batch merges the two marks: the result is exact for no process, and has the earlier as-of time. Such a batch
can end with `has_more` false and that time, since another batch behind a load balancer would be mixed again. The cursor has a new prefix, and a
cursor of 0.2.0 to 0.4.0 gets all its rows replaced, because its copy may be wrong.

**Test.** `a_batch_that_another_gateway_has_resumed_is_checked_again` and `a_cursor_of_release_0_4_0_repairs_its_copy` in
`crates/pastnet/tests/gateway/feed.rs`.

**Cost.** A new cursor format, and one full transfer for each existing client. After a mixed batch the feed repeats the changes since a minute before
its as-of time. If a minute of changes needs several responses in many cells, a client that changes gateway with every request may still never see
`has_more` false.
