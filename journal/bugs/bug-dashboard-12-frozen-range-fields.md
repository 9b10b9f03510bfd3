# dashboard-12: a download ended later than the field To

**Found by** an independent tester (a model instance).

**How it showed.** After a click in To and away, the field kept its time while the plot and the downloads went on.

**Cause.** The focus froze the fields, so that a refresh could not disturb typing, and nothing released them.

**Fix.** Fields that were not edited follow the range again when they lose the focus. A download uses the range that the page shows.

**Test.** `test_download_ends_at_the_shown_time_after_a_field_had_the_focus` in `tests/gateway/test_dashboard.py`.

**Cost.** None.
