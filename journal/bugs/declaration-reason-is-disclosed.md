# One reason for several sensors went into every owner's exhibit

- **Found by** an independent tester (a model instance).
- **Symptom.** A reason that named other sites was in the exhibit that one owner's token downloaded. Withdrawals, retirements and amendments had the same fault.
- **Cause.** A reason was disclosed, and required, if its record named any sensor of the exhibit.
- **Fix.** Exhibits, records files and `/api/v1/declarations` withhold a reason that any record states for a sensor outside the selection. Comparing within one record is not enough, because one command signs a record for each cell and time.
- **Test.** `reason_that_was_also_given_for_another_sensor_is_withheld`.
- **Cost.** A verifier cannot see the other records, so it no longer requires such a reason, and a maker can withhold one. No verdict or total depends on it. A text that is reused for another sensor is withheld too. A selection scans the registry once more, which was not measured.
