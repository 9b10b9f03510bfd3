# `verify --from --to` did not check the period of the total

- **Found by** an independent tester of 0.6.0 (a model instance). A counter's evidence extends four days beyond its total, so a total of 22 days passed for the 30 disputed ones.
- **Cause.** `Requirements::check` compared only the ranges of the evidence.
- **Fix.** The totals of the required sites must cover the range too. A total of a longer period passes, since `totals.csv` can have the required days as periods.
- **Test.** `required_range_applies_to_the_total`.
