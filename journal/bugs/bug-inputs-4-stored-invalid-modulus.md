# A stored invalid modulus was ignored in silence

- **Found by** an independent tester (a model instance).
- **Symptom.** With `1,000,000` the rollover was a gap, and the note advised to set the attribute.
- **Cause.** An invalid value counted as none.
- **Fix.** `total` names the device, the value and the remedy. The rollover stays a reported gap until then.
- **Test.** `invalid_modulus_is_reported`.
- **Cost.** None.
