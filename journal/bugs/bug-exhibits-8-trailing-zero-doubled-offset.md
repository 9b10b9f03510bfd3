# A resubmitted spreadsheet doubled an offset

Found by an independent tester (a model instance).

**How it showed.** A spreadsheet program saved `0.50` as `0.5`, and the second submission corrected 1.00 to 2.00.

**Cause.** The check for an existing entry compared decimals with their scales.

**Fix.** `are_equivalent` compares an annotation's numbers by value. Withdrawals still compare exactly, so one of a stored pair can be withdrawn.
`publish` reports such pairs.

**Tests.** `offset_with_other_trailing_zeros_is_not_added_again` in `crates/deployment/tests/series.rs`.

**Cost.** None.
