# A meter change was ignored if the logger was replaced too

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** 320 gal for 500, with an exception that called the signed values unknown.
- **Cause.** A meter change names the devices of its time, and the step used the new logger's facts. Another register also made the change unknown before any meter change was looked at.
- **Fix.** Every successor inherits meter changes, and one with both values explains one change of register. Either logger's resolutions apply to the step between them.
- **Test.** `meter_change_counts_when_the_logger_is_replaced_too`, and the cases `loggers-meter-change*`.
- **Cost.** A change that was signed twice as a workaround is an exception until one is withdrawn.
