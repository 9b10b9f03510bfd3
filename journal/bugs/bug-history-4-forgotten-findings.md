# A restart made a cell forget the compromises that it had not declared

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A cell had found 60 forks or tamper readings, and sealed their readings. After a restart, or a `declare --station`, which reopens every notary, it never
declared the remaining sensors, and their thieves' later readings verified.

**Cause.** Findings were only in memory. A replay found them again from the rows, but a seal prunes those.

**Fix.** The ledger keeps one observation for each sensor and cause. A proven fork is logged at once, and a checkpoint copies all observations. A slot signs its finding
again whenever the sensor is undeclared and no withdrawal follows the observation. It also finds tamper readings in each seal that it applies, so an empty disk and a
successor know them.

**Tests.** `undeclared_compromise_outlives_a_seal_and_a_restart` and `empty_disks_find_a_tamper_reading_in_the_seals`.

**Still open (J29, L37).** A vouch from before a restart counts against a fork only with its certificate, because the guesses that preceded it are unknown. If captured
members withhold the testimony that completes it, a fork of that one window stays undeclared. Neither branch is verified meanwhile: `verified` needs `q` slots that hold the
certificate, and those then declare the sensor within 10 s. Peers do not copy a fork's observation to an empty disk.

**Cost.** One more kind of log record, of about 15 bytes.
