# A records file of 0.4.0 refuses an exhibit once its site has a later device

**No fix is possible** in the verifier.

- **Found by** a review of the fix of [exhibits-4](bug-exhibits-4-private-definition.md).
- **Symptom.** `verify --records` exits with 3: "the stations' summaries do not confirm the sensor_range".
- **Cause.** The file has the later device's definition, but summaries only of the exhibit's own sensors. Those name the site's list of device numbers, and not that
  definition. So only an operator key states that the device was installed after the exhibit.
- **The forgery that a fix would admit.** The site has a second meter, which ran in the period. The maker signs a definition of its number with a later installation, never publishes
  it, and puts it into a file of version 1 in place of the real one. No summary in the file changes, and the total lacks the meter. That is exhibits-4: 2.9 m3 for 76.9.
  The dates of the definition and of the list are no bound, because a device can be added with an installation in the past.
- **Remedy.** The objection names it: `pastnet records` of this release, under which the same exhibit exits with 0.
- **Test.** None. The refusal is right, so this is no open bug.
