# Five regressions and gaps in the fixes of ratings and disclosure

An independent tester (a model instance) found them on real processes, in the first build with [the disclosure check](../disclosure-check.md).

| How it showed | Cause | Fix |
|---|---|---|
| A temporary shift changed all later rows of a second derived variable from 100 to 150 cfs | That variable's rating had ended the standing shift. The shift's continuation started after the rating, and so applied to it | `--to` is refused if a continued shift would apply to such a rating. A temporary rating continues only a shift that applied to the rating which it interrupts |
| `annotate` queued a version 8 record that a cell of 0.6.0 could not decode, and every later change failed | Only release 0.5.0 was probed | Every committed change probes the cells that must store a record which is too new for 0.5.0 or 0.6.0 |
| An owner's token got an exhibit, and 403 for its records | `ForeignContent` left the loop before the retry without the site's other devices | The gateway and the command retry on that error too. The command warns of it |
| The exhibit of a site had 64 hourly readings of the device's next site | The check exempted the stations' pages and each leaf with one reading in the range. A leaf holds an hour of arrivals, not of timestamps | Both exemptions are gone |
| `records ID` of an exhibit of 0.6.0 had the rating and a device of another site | The entry lacks its sites, which came from the present registry | They come from the registry without the amendments that are newer than the entry |

Continuing the second rating 1 ms after the shift would avoid the refusal. It lost because a reading at exactly `--to`, typically a full hour, would get the shift.

Tests: `continuation_never_applies_a_shift_to_a_rating_that_has_ended_it`, `record_of_version_8_is_refused_if_more_than_k_members_run_release_0_6`,
`records_after_a_backdated_move_have_nothing_of_the_other_site`, and `check_refusals` among the exhibit cases.

Costs, none of them measured: a change with a version 8 record takes one more round trip to its cells, and an export scans the timestamps of each leaf once more.
An exhibit whose backlog spans a move needs `--disclose`, and the gateway refuses it.
