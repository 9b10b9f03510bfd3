# clients3-6: a new rating changed the unit of an offset

- **Found by** an independent tester (a model instance).
- **Symptom.** An offset of -5 cfs became -5 m3/s, and a total fell from 28.7 to 3.4 m3.
- **Cause.** Only an offset that covered two units at once was refused.
- **Fix.** Every change of a site's records compares the unit of each number before and after. Without a rating, that of the last withdrawn one
  counts. Two spellings of one rate are one unit.
- **Test.** `rating_cannot_change_the_unit_of_an_offset` in `crates/deployment/tests/series.rs`.
- **Cost.** One copy of the registry for each such command; not measured. Two machines that sign the offset and the rating at once are not compared.
