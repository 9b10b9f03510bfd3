# An exception after a reset had a false description

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** A counter that fell to 10 and then rose steadily got a second exception, `unstable`, which said that it "keeps returning to another level". The lower bound lacked that step's 100 gal.
- **Cause.** The low reading is far from the earlier level, and its next step more than doubles it. Garbage next to a lasting fall has the same readings.
- **Fix.** Only the text, which now states the rule's real condition. The exception stays: its bounds contain the truth, and removing it would let a heuristic narrow a bound.
- **Test.** None was added.
- **Cost.** None.
