# `latest` omitted a renamed variable, and a derived one whose rating had ended

**Found by** an independent tester (a model instance).

**How it showed.** By reading: `latest?sensor=` had no row for such a variable, although it promises one for each sensor and variable. The test below
reproduced it.

**Cause.** It wrote the rows of one reading for each sensor.

**Fix.** It groups a sensor's variables by the ranges in which they have rows, and finds the latest reading of each group.

**Test.** `latest_has_a_renamed_variable_and_one_whose_rating_has_ended` in `crates/pastnet/tests/gateway/series_records.rs`. `compare_selected_rows`
in `tests/gateway/test_outputs.py` expected the rows of each sensor's last reading, and now expects the last row of each sensor and variable.

**Cost.** Each request searches the replica once for each group that has ended. This was not measured.
