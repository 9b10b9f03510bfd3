# inputs-11: `2027-01-03 8:00` was refused

**Found by** an independent tester (a model instance).

**How it showed.** A spreadsheet's format `h:mm` writes such times into annotation files.

**Cause.** ISO 8601 needs two digits.

**Fix.** A lone digit between the space and the colon gets its zero.

**Test.** `local_time_must_occur_once_in_its_zone` in `crates/deployment/src/time.rs`.

**Cost.** None.
