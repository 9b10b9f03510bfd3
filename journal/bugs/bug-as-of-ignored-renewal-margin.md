# `verify --as-of` ignored the margin of a renewed exhibit

- **Found by** an independent tester (a model instance), as a lead.
- **Symptom.** With `--records` that renew an exhibit and `--as-of T` in the 60 s up to its as-of time, `verify` exited with 0 although the exhibit had an open gap.
  Its last line named a time before `T`.
- **Cause.** A renewal proves completeness only as of [60 s earlier](bug-totals4-6-reading-in-flight.md), and the check of gaps used the stated as-of time.
- **Fix.** `describe_open_gap` uses the proven time, also for the delivery limit. The Python verifier has no `--as-of`.
- **Test.** `required_as_of_time_is_compared_with_the_proven_time_of_a_renewed_exhibit`, which failed without the fix.
- **Cost.** A genuine renewed exhibit with an open gap exits with 3 for such a `T`.
