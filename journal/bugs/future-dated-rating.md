# A rating that was dated in the future outranked later ones

- **Found by** an author, from the design.
- **Symptom.** Of two ratings with one start, the one that a wrong clock had dated a year ahead applied, although the cell stored the other later.
- **Cause.** For an attestation of one round, the stored time is raised to the issue time. That protects verdicts, but a series record's stored time only orders it.
- **Fix.** A series record's stored time is the attested one. Exhibits up to version 6 are checked in their own order, and get exit code 3 if the present order has another effect.
- **Test.** The cases `future-rating-version-*` in both verifiers. It was not run on processes of an earlier release.
- **Cost.** Totals of such a site change.
