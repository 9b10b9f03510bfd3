# L14: an operator's rating superseded one of the root key

**Found by** an independent tester (a model instance).

**How it showed.** An operator could not withdraw the root key's rating, but multiplied the total by 100 with a rating that started a second later.

**Cause.** Only withdrawals compared the signers.

**Fix.** A cell attests no operator's rating that starts within a root-signed one, and without an attestation a rating has no effect. `rating add` refuses it first.
A rule in the verifiers would have changed the totals under ratings that are stored already. A root-signed copy of an operator's rating, as `--correct-past` makes it, protects nothing.

**Test.** `cell_attests_no_rating_of_an_operator_that_supersedes_one_of_the_root_key` in `crates/evidence/tests/series_records.rs`.

**Cost.** After a root-signed rating without an end, each later rating of the site needs the root key. An operator key can still add a shift or an exclusion, which rows and reports show.
The copy on a device that joins the site needed [another fix](bug-totals-6-operator-superseded-rating-copy.md).
