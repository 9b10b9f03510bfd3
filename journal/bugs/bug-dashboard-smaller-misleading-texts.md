# dashboard: five misleading texts

**Found by** an independent tester (a model instance).

**How it showed.** (1) A comparison of two sites showed a moved sensor as reporting at its old one. (2) A rating that was added while the page was
open gave "Derived from with 1 rating". (3) "The download failed" stayed after the quorum was back. (4) The link of a replaced station named no
successor. (5) The warning about an opened enclosure advised a withdrawal.

**Cause.** (1) The line compared the sensor's site with all selected sites. (2) The plot kept the sensor as it was at the first request. (3) Only a
new download cleared the error. (4) The map had no replacements. (5) The advice for a fork was unconditional.

**Fix.** (1) It compares with the site under which it appears. (2) The text uses the present sensor. (3) A cell that regains its quorum clears it. (4)
`/api/v1/map` has `replacements`. (5) It appears only for a fork.

**Test.** In that order: `test_former_site_is_found_and_its_sensor_is_marked_as_moved`,
`test_rating_that_the_plot_has_before_the_sensor_gets_its_stage`, `test_download_error_disappears_when_the_quorum_returns`,
`test_gateway_of_one_cell_says_so_and_names_a_successor` and `test_opened_enclosure_has_no_advice_to_withdraw` in `tests/gateway/test_dashboard.py`.

**Cost.** None.
