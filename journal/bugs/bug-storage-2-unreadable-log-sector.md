# An unreadable sector in a log stopped the station at every start

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** With one sector of a slot's log or of the spool returning `EIO`, the station exited at every start. The same sector as zeros made it stale, and it refilled.

**Cause.** Recovery passed every read error on as fatal.

**Fix.** After a failed read, recovery reads each page by itself, and takes one that fails for zeros. The log then counts as damaged. It continues in a new file, and leaves the old one
unchanged, so a temporary error destroys nothing. An unreadable `manifest`, or a log file that cannot be opened, still stops the station.

**Tests.** `unreadable_sector_loses_only_its_page_and_the_file_is_kept_unchanged` and `unreadable_sector_in_any_log_does_not_stop_the_station`.

**Cost.** A read error that repeats at once makes the disk stale, even if it is temporary.
