# records8-1: a void rating stayed in force under a corrected name

- **Found by** an independent tester (a model instance).
- **Symptom.** An operator added the ratings A and B with one start, and a stolen key added A again. After `--correct-past` had renamed the site,
  `key revoke --void-from` left the root key's renamed record of the second A in force, so the total was wrong.
- **Cause.** `list_copies` looks only at an entry's first record. That was effective, so the thief's addition counted as a void copy.
- **Fix.** The revocation withdraws the renamed records of a void command if one of its devices keeps an earlier equal record. Later devices then get the rating
  that applies. An effective first record that is withdrawn under its new name no longer counts as the original of a renamed void one, and a void one that is
  withdrawn no longer hides the later names of its repetition.
- **Tests.** `void_repetition_of_a_rating_does_not_survive_under_a_corrected_name` and `void_repetition_does_not_survive_the_withdrawal_of_a_renamed_rating` in
  `crates/deployment/tests/series.rs` failed without the fix. The case is `tests/checks/known-bugs.sh --fixed records8-1`.
- **Cost.** None.
