# `latest` omitted a renamed variable, and a derived one whose rating had ended

**Found by** an independent tester (a model instance).

**How it showed.** By reading: `latest?sensor=` had no row for such a variable, although it promises one for each sensor and variable. The test below
reproduced it.

**Cause.** It wrote the rows of one reading for each sensor.

**Fix.** It groups a sensor's variables by the ranges in which they have rows, and finds the latest reading of each group.

**Test.** `latest_has_a_renamed_variable_and_one_whose_rating_has_ended` in `crates/pastnet/tests/gateway/series_records.rs`. `compare_selected_rows`
in `tests/gateway/test_outputs.py` expected the rows of each sensor's last reading, and now expects the last row of each sensor and variable.

**Cost.** Each request searches the replica once for each group that has ended. This was not measured.

**A fault of that fix.** In one run of `tests/checks/promises.sh`, an answer without a quorum had the measured variables at index 10 and the rated one at 28,
because one group came from the replica's latest reading and the other from a search. A group now takes the last reading in its ranges that any group has
(`groups_share_a_later_reading_only_inside_their_ranges`). That run was not reproduced.
