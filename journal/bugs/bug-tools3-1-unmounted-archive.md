# `recover-cell` ignored an archive that was not mounted

**Found by** an independent tester (a model instance).

**Symptom.** `gateway.toml` named a directory on an absent disk. The recovery exited with 0, `restore` then refused all three seals, and `query` returned none of 20 verified readings.

**Cause.** A missing directory counted as no archive, so the recovery listed none of the lost stations' last seals.

**Fix.** Only the default directory may be missing. Any other archive must be readable and hold the deployment's records, or be given up with `--archive none`.

**Test.** `recovery_refuses_a_missing_archive_and_a_revoked_survivor`.

**Cost.** A recovery after the loss of a configured archive needs that option. A machine without the gateway's configuration still needs `--archive`.
