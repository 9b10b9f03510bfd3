# A thief's readings closed the gaps of the replacement

- **Found by** an independent tester (a model instance).
- **Symptom.** While a stolen sensor transmitted, `exhibit` and `verify` listed no gap of its site.
- **Cause.** Every certified reading other than a conflict closed a gap.
- **Fix.** From exhibit version 6 on, a reading with the reason `after_compromise`, `received_after_compromise` or `retired` closes none. Earlier reports contain their gaps, and are compared byte for byte, so they keep the old rule.
- **Test.** `readings_of_a_thief_close_no_gap_of_the_replacement`.
- **Cost.** None.
