# `total --archive` counted tainted readings from a stale or damaged archive

- **Found by** an independent tester (a model instance).
- **Symptom.** 74 m3 with exit code 0, where the stations gave 26 to 33.
- **Cause.** The as-of time was only printed, and an invalid last checkpoint was ignored.
- **Fix.** It fails unless the archive proves its records as of 60 s ago, the time within which a declaration must take effect, or as of `--as-of`. A
  declaration of the last 60 s can still be missing: an archive alone cannot show that none exists.
- **Test.** `crates/pastnet/tests/gateway/totals.rs`.
- **Cost.** With hourly checkpoints, the command usually needs `--as-of`.
