# After a recovery the gateway did not notice one missing seal

- **Found by** a review of the code (a model instance).
- **Symptom.** It kept readings that the new cell lacks.
- **Cause.** It read a time again only if the archive had no seal for over two seal intervals.
- **Fix.** The threshold is a quarter of an interval, and the time after the last seal always counts. The ranges merge beyond 512. A missing seal whose time another seal spans, such as one with a backlog, is still not noticed.
- **Test.** `the_time_of_one_missing_seal_is_read_again`. It has not been provoked on real processes.
- **Cost.** After a recovery, a cell with few readings is read again almost whole.
- **Rejected.** Reading everything again, which is sound, but is 3 * 10^10 readings of a full cell in year ten.
