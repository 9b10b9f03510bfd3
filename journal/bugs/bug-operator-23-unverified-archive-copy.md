# The new stations of `recover-cell` trusted their copy of the archive

**Found by** an independent tester (a model instance).

**Symptom.** The new stations got a copy of the archive in which one seal had invalid signatures. They kept it, and `restore` from the intact archive did not replace it.

**Cause.** An empty station verifies the files that its catalog does not list. `recover-cell` writes the catalog first, so that reads fail until each seal is back.

**Fix.** A station that has never served verifies every file. An invalid one is renamed, and its catalog entry stays.

**Test.** `new_station_verifies_a_copied_seal_that_its_catalog_lists`.

**Cost.** A new station that restarts during its first catch-up verifies its seals again.
