# The dashboard could download another range than it plotted

- **Found by** an independent tester (a model instance).
- **Symptom.** A typed start that was abandoned returned with its range after Back, and the download used it.
- **Cause.** The draft was only hidden while the route had another range.
- **Fix.** A change of the range discards it.
- **Test.** `test_abandoned_start_does_not_return_with_its_range`.
- **Cost.** None.
