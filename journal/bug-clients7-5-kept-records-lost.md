# A site lost its records when a correction removed their only device

- **Found by** an independent tester (a model instance).
- **Symptom.** One `add --update --correct-past --keep-records` corrected the site's only device away, and a second corrected the right one to it. The
  site's exclusion no longer applied, `total` counted the excluded readings, and `verify` accepted the exhibit.
- **Cause.** `SiteSeries` read a site's entries only from its present devices, so there was nothing to copy.
- **Fix.** It also reads them from `Registry::list_former_site_sensors`. Those devices come last, since they get no later record. Their records follow
  a rename and appear in `log --site`. A shift or offset that only they hold keeps their unit, and a site with such records is no unused name for a
  rename. The verifiers are unchanged: the change that moves a device signs its copies, and `publish` signs those that an earlier release omitted.
- **Test.** `kept_records_apply_to_a_device_that_is_corrected_to_their_site_later` and the five tests after it in `crates/deployment/tests/series.rs`.
  The case passed on real processes.
- **Cost.** A change of such a site also needs a quorum of its former devices' cells.
