# A recovery with a slow clock proved lost readings absent

Found by an independent tester (a model instance).

**How it showed.** With the operator's clock 40 s behind, an exhibit without any of 8 acked readings was accepted as complete.

**Cause.** `Recovery::at_ms` was the unchecked local time, and the verifier trusts completeness from then on.

**Fix.** The clock is checked against any station that answers, also a relay or a member of another cell. If none does, no reference exists:
`at_ms` is then a day after the local time, and the rekey messages are dated a day before it.

The command also refuses a clock that is before the key period in which more than `k` lost stations signed. The effect therefore needs a clock that is over a day
behind, no answering station, and no archive from the last day before the loss. Closing that needs a time that the new members attest.

**Tests.** `tests/checks/operator-clock.sh` and `clock_before_the_signatures_of_more_than_k_lost_stations_is_refused`.

**Cost.** After a recovery without any reachable station, completeness is unproven for one more day.
