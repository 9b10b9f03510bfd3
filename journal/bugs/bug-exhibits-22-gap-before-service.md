# The report omitted a gap that began between two devices' service

- **Found by** an independent tester (a model instance).
- **Symptom.** "Missing: none" for a device that was silent.
- **Cause.** A gap belonged to the device in service at its start, and was dropped without one.
- **Fix.** It now starts when the next device is installed. An earlier exhibit that omits such a gap exits 3 in `pastnet-verify`, which checks the
  report.
- **Test.** `gap_that_begins_before_the_service_of_a_device_is_listed`.
- **Cost.** None.
