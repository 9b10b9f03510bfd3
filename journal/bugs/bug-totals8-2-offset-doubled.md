# The upgrade doubled an offset that had been added again

- **Found by** an independent tester (a model instance).
- **Symptom.** Under 0.4.0 two corrections lost an offset, and the operator added it again with another reason. `publish` then raised the total from 18 to 21.
- **Cause.** The first fix of clients7-5 copied the lost offset from a former device.
- **Fix.** That change is undone; a refusal replaces it (clients7-5).
- **Test.** None in CI: the code is removed, and the tester's script needs release 0.4.0.
