# A site lost its records when a correction removed their only device

- **Found by** an independent tester (a model instance).
- **Symptom.** One `add --update --correct-past --keep-records` corrected the site's only device away, and a second corrected the right one to it. The
  site's exclusion no longer applied, and `total` counted the excluded readings.
- **Cause.** `SiteSeries` reads a site's entries only from its present devices, so there was nothing to copy.
- **Failed attempt.** Reading them from former devices too gave wrong totals on data of 0.4.0 (totals8-1, totals8-2), and was undone.
- **Fix.** `SeriesAmendment::plan` refuses a correction after which no device of the site keeps or gets an entry, unless the entry follows a rename.
  Meter changes are exempt, since they describe their device.
- **Test.** `correction_that_leaves_a_record_on_no_device_is_refused` and the two tests after it in `crates/deployment/tests/series.rs`.
- **Cost.** Such a correction needs both devices in one command, or a withdrawal and a new record.
- **Open.** Records that 0.4.0 left on no device stay without effect, since the operator may have withdrawn or replaced them. Case `clients7-5`.
