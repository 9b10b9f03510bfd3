# `exhibit` failed if its range ended while a device was at another site

- **Found by** an independent tester (a model instance).
- **Symptom.** It said that it "leaves out" a spare that was moved in later during that absence, and wrote nothing.
- **Cause.** An absence extends the exhibit to the device's return, and a verifier requires each device of that whole time. The maker read only those of the requested range.
- **Fix.** The maker reads the first millisecond of each device that arrives, or is installed, in the extension. Reading their whole time would disclose months that nobody asked for.
- **Test.** `devices_that_arrive_before_the_end_of_an_absence_are_read`, and `tests/known_bugs/exhibits/exhibit_ends_in_absence.py`.
- **Cost.** One more page for each such device.
