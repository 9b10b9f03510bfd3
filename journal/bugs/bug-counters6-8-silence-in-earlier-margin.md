# A genuine counter exhibit of 0.4.0 exits with 3 for a silence in its margin (open)

- **Found by** an independent tester (a model instance).
- **Symptom.** One batch of 300 m3, and six missing readings a day later. Both releases total 300, and `verify` cannot confirm it.
- **Cause.** A lone rise needs a reading a day later. The exhibit's margin of one window has none.
- **No fix is possible** in the verifier. A register that keeps the batch and one that falls back after the silence have the same readings within the exhibit, and total 300 and 0 m3.
  The cases `counter-batch-before-silent-margin` and `counter-jump-before-silent-margin` show that, and their exhibits of version 4 are identical. Accepting one accepts the other.
  The message names the remedy, a new exhibit.
- **Test.** `counters6-8` in `tests/known_bugs`.
