# A plain mean of `query`'s values includes a thief's tainted readings

- **Found by** an independent tester (a model instance).
- **Cause.** `value` is defined as the number of every certified reading, whatever its verdict.
- **Not fixed.** Emptying it changes that released column, the rows of every exhibit that a verifier recomputes, and the feed's `updated`, which taints a client's rows without sending them.
  It would also remove the true values of a sensor whose declared time is early. `query` now says on stderr that such rows are present, which is a mitigation only.
- **Test.** `verdicts/tainted_row_has_value.py` checks the message, and with the argument `value` is the expected failure.
