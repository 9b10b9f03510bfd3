# A parallel meter without its site's rating was omitted at full coverage

- **Found by** an independent tester (a model instance).
- **Symptom.** Until `publish` copied a concurrently signed rating to a new device, the total lacked that device's flow and showed no gap.
- **Cause.** A device was in service only while it had the totalled variable, which it gets from the rating.
- **Fix.** A parallel device that measures the stage of another device's rating is in service too. That time is partial, and `total` names the device.
- **Test.** The case `parallel-meter-without-rating` in `crates/exhibit/tests/cases`.
- **Remains.** A device that has the rating but lacks a shift or an annotation counts without it until the copy.
- **Cost.** None.
