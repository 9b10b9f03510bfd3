# The Python verifier applied a malformed, unpublished declaration

- **Found by** an independent tester (a model instance).
- **Symptom.** A declaration with both `sensors` and `station` lowered an accepted total from 2,503 to 5.7 m3. `NaN` passed as a record's date.
- **Cause.** The verifier read JSON without checking its shape, so two rules could read one record differently.
- **Fix.** `exhibit_schema.py` checks every record, page and `exhibit.json` before any rule reads it, and drops unknown members.
- **Test.** The cases `declaration-of-two-subjects` and `declaration-issued-at-nan`, and the seeded `mutated-json-*`, in `tests/checks/second-verifier.sh`.
- **Cost.** An exhibit of version 5 encloses one more file.
