# The spool of 0.5.0 needed its own size in free space

- **Found by** a tester of the operator's tools.
- **Symptom.** With a spool of 71 MiB and 65 MiB free, each start failed and left the disk full.
- **Cause.** The import copied all frames before it deleted any.
- **Fix.** It cuts the old log into chunks of 1 MiB from its end, and then imports and deletes them from the first on. The frames keep their order, and 3 MiB of free space suffice.
- **Cost.** Each frame is written twice, once.
- **Test.** `import_needs_less_free_space_than_the_shared_log_has_and_survives_power_loss`.
