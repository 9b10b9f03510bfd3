# Two ratings with one start doubled at each replacement

Found by an independent tester (a model instance).

**How it showed.** Six replacements left 128 records.

**Cause.** Every record of every device was copied, and each of two tied ratings made the other look missing.

**Fix.** Each distinct entry is copied once, and of tied ones only the one that applies. The device with the earliest record decides a tie, so a late
copy cannot. Withdrawing the winner copies the other one.

**Tests.** `replacements_get_only_the_tied_rating_that_applies` in `crates/deployment/tests/series.rs`.

**Cost.** None.
