# A genuine counter exhibit of 0.4.0 exits with 3 for a silence in its margin (open)

- **Found by** an independent tester (a model instance).
- **Symptom.** One batch of 300 m3, and six missing readings a day later. Both releases total 300, and `verify` cannot confirm it.
- **Cause.** A lone rise needs a reading a day later. The exhibit's margin of one window has none.
- **Not fixed.** Within the exhibit, the batch has the readings of a jump just before a silence, so accepting it would accept that jump. The message names the remedy, a new exhibit.
- **Test.** `counters6-8` in `tests/known_bugs`.
