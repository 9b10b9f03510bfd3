# A right exhibit of 0.4.0 exits with 3

- **Found by** an independent tester (a model instance).
- **Symptom.** Under 0.4.0 a retired device was corrected away, an offset was withdrawn, and the device was corrected back. Both verifiers now refuse
  an exhibit of a later period, whose total is right.
- **Cause.** The check of totals-5 also compares retired devices, and 0.4.0 signed no withdrawal for a former device.
- **Fix.** That comparison detects a missing copy, so it stays. It skips a retired device whose only further records were withdrawn, later, on the device in service.
- **Test.** The cases `site-missed-withdrawal` and `site-shift-added-again`, for both verifiers.
- **Cost.** None.
