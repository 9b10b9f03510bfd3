# Correcting a variable's name ended its exclusions

Found by an independent tester (a model instance).

**How it showed.** After `--correct-past` of a misspelled variable, a total went from 3 to 1,353 m3.

**Cause.** As for [a site's name](bug-exhibits-6-site-correction-ended-records.md).

**Fix.** The same plan covers variables. Records of a derived variable keep its name.

**Tests.** `records_follow_a_corrected_site_and_variable` in `crates/deployment/tests/series.rs`, and `corrections_keep_a_rating_or_are_refused` in
`crates/pastnet/tests/ratings.rs`.

**Cost.** As for a site's name.
