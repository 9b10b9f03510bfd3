# inputs-4: `init` accepted a modulus that totals ignore

**Found by** an independent tester (a model instance).

**How it showed.** With `counter rollover` as `1,000,000` or `1E+06`, a total was 300 instead of 400.

**Cause.** Only totals parsed the attribute.

**Fix.** The import uses the same parser, and refuses the row. `total` names an invalid value that is already stored, and the rollover is a gap.

**Test.** `modulus_that_totals_would_ignore_is_refused` in `crates/deployment/tests/import.rs`, and `invalid_modulus_is_reported` for a stored value.

**Cost.** A table with such a cell is refused.
