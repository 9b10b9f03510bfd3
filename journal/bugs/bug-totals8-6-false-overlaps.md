# `replay` refused a download that did not overlap

- **Found by** an independent tester (a model instance).
- **Symptom.** A script could not replay the next file with `Year,yday`, or one with `0,0,NAN,NAN`.
- **Cause.** The year alone was the time. Without its missing values the file was `0,0`, which matched anywhere in the channel.
- **Fix.** A year is no time. A file that lost missing values needs four different values to match before the end of the channel.
- **Test.** `sparse_date_duration_and_year_are_no_time_column` in `crates/table/tests/logger.rs`, and the replay of `7,7,NAN,NAN` in `crates/pastnet/tests/query.rs`.
- **Cost.** Such a file with fewer different values is not detected if it spans two earlier replays with another variable between them.
