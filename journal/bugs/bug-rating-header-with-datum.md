# A rating header with a datum was refused

- **Found by** an independent tester (a model instance).
- **Symptom.** `Stage ft (NAVD88)`, `Gage height ft (gage datum)` and `Flow gpm (US)` were refused.
- **Cause.** Every remark after a unit was taken for a possible scale.
- **Fix.** A remark is accepted if all its words are in `NEUTRAL_WORDS`.
- **Test.** `remark_in_a_header_is_no_unit_of_discharge` in `crates/table/tests/series_files.rs`.
- **Cost.** Any other remark is still refused.
