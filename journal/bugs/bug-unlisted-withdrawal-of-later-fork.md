# An unpublished withdrawal could clear a cell's declaration

- **Found by** an independent tester (a model instance).
- **Symptom.** Noticed by reading. The withdrawal of a cell's declaration from after the exhibit also cleared an earlier one, and no verifier asked whether it was published.
- **Cause.** Its effect was taken to start with the declaration that it names.
- **Fix.** It starts with the earliest declaration that the cell made of the sensor, in both verifiers.
- **Test.** The case `unlisted-withdrawal-that-clears-an-earlier-fork`.
- **Cost.** None.
