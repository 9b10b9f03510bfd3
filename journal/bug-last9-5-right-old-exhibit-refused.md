# A right exhibit of 0.4.0 exits with 3

- **Found by** an independent tester (a model instance).
- **Symptom.** Under 0.4.0 a retired device was corrected away, an offset was withdrawn, and the device was corrected back. Both verifiers now refuse
  an exhibit of a later period, whose total is right.
- **Cause.** The check of totals-5 also compares retired devices, and 0.4.0 signed no withdrawal for a former device.
- **Fix.** Open. That comparison is what detects a missing copy, and an accepted wrong total is worse than this refusal.
- **Test.** The expected failure `last9-5`, which needs release 0.4.0.
- **Cost.** None.
