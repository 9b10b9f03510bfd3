# clients3-5: a superseded rating applied again on a new device

- **Found by** an independent tester (a model instance).
- **Symptom.** After a temporary rating of a backup stage had ended, a replacement derived 19,655 m3 from the rating before it.
- **Cause.** An ended rating was copied only if it had superseded one of the same stage. The evaluator compares only the derived variable.
- **Fix.** It is copied if it superseded any rating of that derived variable. `publish` gives existing devices the copy.
- **Test.** `new_device_gets_the_ended_rating_of_another_stage` in `crates/deployment/tests/series.rs`.
- **Cost.** One more record for such a device.
