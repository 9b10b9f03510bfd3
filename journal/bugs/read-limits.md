# A read of a large overdue seal from the archive lacked testimony

- **Found by** a review of the code (a model instance).
- **Symptom.** It had not been seen. The history table reads up to 128 sensors together, and the audit more.
- **Cause.** `read_testimony` ended at 256 MiB, which is the hour of about 60 sensors.
- **Fix.** The limit follows from the selected sensors' sealed readings, up to 1 GiB. The audit repeats a failed group in groups of 32 before it calls a checkpoint refused. The order of rows during a flood remains open.
- **Test.** `an_hour_of_testimony_of_128_sensors_is_read_whole`. It has not been provoked on real processes.
- **Cost.** Such a read can take 1 GiB instead of 256 MiB.
