# dashboard-17: a stopped sensor's last reading had the time of its shutdown

- **Found by** an independent tester (a model instance).
- **Symptom.** `status` and the dashboard gave the time of the closing blocks as a silent sensor's last reading.
- **Cause.** A seal leaves the last `L - 1` rows in memory. If that many closing blocks were sealed, the reading before them was pruned.
- **Fix.** The notary keeps the last row of a closed range, and the last `L + 1` if it ends with a closing block. Checkpoints hold them without a new format. A sensor that stopped
  before the upgrade keeps the shutdown time until it reports again.
- **Test.** `reading_before_the_closing_blocks_of_a_long_window_outlives_a_seal` in `crates/notary/src/ledger/series/tests.rs`, and `--fixed dashboard-17`.
  That case scripts its closing block. With the firmware and a window length of 5, the fault did not show in 8 shutdowns before the fix, probably because
  the last closing blocks get no certificate.
- **Cost.** At most two rows for each stopped sensor, and one for each closed range at a window length of 1. Not measured.
