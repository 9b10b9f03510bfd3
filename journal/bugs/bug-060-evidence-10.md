# An archive's exhibit had 23 hours of another site's readings

- **Found by** an independent tester of 0.6.0 (a model instance). They followed a move on the same day.
- **Cause.** A checkpoint's summaries cover whole days, and a page must hold every leaf that they list.
- **Fix.** [The check of the output](../disclosure-check.md) refuses that exhibit, and names the remedies.
- **Option that lost.** Dropping the later leaves: a verifier cannot tell that a missing leaf has no late reading of the range, so a maker could hide one.
- **Cost.** From the archive alone, the day of a move needs `--disclose`.
- **Test.** `check_refusals` among the verifier's cases, and `tests/known_bugs/exhibits/archive_exhibit_discloses_day_of_move.py`.
