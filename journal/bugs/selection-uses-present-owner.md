# `attribute` and `bbox` gave one owner's past water to another

- **Found by** an independent tester (a model instance).
- **Symptom.** After a meter's move, `totals?attribute=owner:North` for an earlier time lacked its former site, and the new owner's selection had it. Rows, summaries and the feed selected alike.
- **Cause.** The conditions tested a device's present description, and then took all its rows.
- **Fix.** A row meets them if its device's description at the row's timestamp does, as for tokens. `RowSelection::list_excluded_ranges` has that rule for every output. A total or exhibit whose range is only partly selected gets status 400. A site is listed by its devices' last descriptions there.
- **Test.** `conditions_and_datastreams_keep_their_rows_after_a_move_and_a_sale`, and `gateway/selection_uses_present_owner.py`.
- **Cost.** An attribute that an amendment adds does not select the earlier rows, unless it is a correction. One site that was sold within the range fails a request for the totals of a whole owner.
- **Rejected.** Totalling only the selected part of a period: the row would state the whole period.
