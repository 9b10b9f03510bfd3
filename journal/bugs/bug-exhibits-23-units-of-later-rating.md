# `--rating` took its units from a rating outside the period

- **Found by** an independent tester (a model instance).
- **Symptom.** 22.86 m3 instead of 2.12.
- **Cause.** The site's latest rating supplied the units, whatever its range.
- **Fix.** Only ratings that overlap the totals' range count.
- **Test.** `other_rating_takes_no_units_from_a_rating_after_the_period`.
- **Cost.** None.
