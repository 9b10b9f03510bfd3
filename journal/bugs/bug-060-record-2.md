# Readers refused an intact archive with a reading in two seals

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** `exhibit --archive` said that evidence is missing, and the table had a gap.
- **Cause.** An overdue seal's kept testimony had the same leaf as a listed seal outside the range, and counted as that seal.
- **Fix.** Only a seal counts as a listed seal.
- **Test.** `kept_testimony_does_not_stand_for_a_listed_seal_with_the_same_leaf` in `crates/archive/src/pack/tests.rs`.
- **Cost.** None.
