# Replacements in a cell without readings voided earlier exhibits

**Found by** a tester of [the closed indices](../closed-indices.md) (a model instance), on real processes.

**Symptom.** After three replacements, exhibits that were made since the cell's last reading exited with 3 under `verify --records`.

**Cause.** A replacement had one retirement period. Hidden testimony needs it as early as the last testimony, but summaries and seals then lost keys that the station had long erased.

**Fix.** The change has a second period for seals and summaries, `last_summary_period`, chosen as in release 0.6.0. A release that ignores it voids more, never less.

**What failed.** Members first [kept more signatures](bug-060-check-core.md), which only moved the limit to 128 periods and left out the archive's. That code is removed.

**Tests.** `early_retirement_of_testimony_keeps_the_summaries_and_seals_of_erased_keys`, the exhibit cases `later-summary-period` and `no-summary-period` for both verifiers, and
`tests/known_bugs/exhibits/replacement_voids_earlier_exhibits.py`.

**Cost.** One optional member of the record.
