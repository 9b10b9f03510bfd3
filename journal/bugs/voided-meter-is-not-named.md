# A site's only meter was voided, and nothing named it

- **Found by** an independent tester (a model instance).
- **Symptom.** `/api/v1/voided?variable=...` had no device, and `total` of a site that kept a soil probe failed without naming the meter.
- **Cause.** Both selected sites by their remaining meters before they looked for voided ones.
- **Fix.** The route adds the sites of the voided devices that its token may know. `total` prints the voided devices before any error in the selection of sites or periods.
- **Test.** `voided_device_is_listed_with_its_volume`, and `tests/known_bugs/totals/voided_meter_is_not_named.py`.
- **Cost.** The route asks for one more proof of each cell with a voided device. That was not measured.
