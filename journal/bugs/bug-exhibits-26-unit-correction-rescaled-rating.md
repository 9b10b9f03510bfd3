# Correcting a stage's unit rescaled past discharge

Found by an independent tester (a model instance).

**How it showed.** A correction from ft to m turned 10 m3/s into 32.8 m3/s.

**Cause.** A rating without a stated stage unit stores the variable's, here the mistyped one.

**Fix.** The record does not say whether its unit was stated, so a correction that replaces the rating's stage unit is refused. The operator withdraws
the rating and adds it again, or passes `--keep-records` if its unit is right. The same holds for the numbers of shifts, offsets and meter changes.

**Tests.** `unit_correction_is_refused_if_the_rating_can_have_the_mistyped_unit` in `crates/deployment/tests/series.rs`, and
`corrections_keep_a_rating_or_are_refused` in `crates/pastnet/tests/ratings.rs`.

**Cost.** One more decision in such a correction. No format or protocol changes.
