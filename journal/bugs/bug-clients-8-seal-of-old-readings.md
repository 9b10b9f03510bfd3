# The archive missed a seal of only old readings

- **Found by** an independent tester (a model instance).
- **Symptom.** After a backlog of three days had been sealed alone, `total --archive` omitted it for up to a day.
- **Cause.** A regular pass listed only the seals whose timestamps reach into the last 48 seal intervals.
- **Fix.** It also looks back by the longest delivery limit, within which every verified reading arrives. A seal of only `late` readings still waits
  for the daily pass. `total --archive` says that delayed readings count as gaps until they are sealed.
- **Test.** `seal_of_only_old_readings_is_archived_by_a_regular_pass` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** By default each station lists about 216 seals in a pass, instead of 48.
