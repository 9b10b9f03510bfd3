# A report put an unused device's fork into the volume

- **Found by** an independent tester (a model instance).
- **Symptom.** It said that the verified readings of a forked stage sensor count in a total of measured discharge.
- **Cause.** The sentence depended only on whether the exhibit has totals.
- **Fix.** The report names the forked devices that the totals use, or says that they use none.
- **Test.** `fork_of_a_device_outside_the_total_is_not_in_the_volume`.
- **Cost.** An earlier report with the false sentence exits with 3.
