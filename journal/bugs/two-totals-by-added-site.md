# A policy accepted a total both with a correction and without it

- **Found by** an independent tester (a model instance) of [the omission of late corrections](late-correction-ends-proof.md), before its release.
- **Symptom.** One record corrected the units of an old and a new meter. The new meter's exhibit stated 0.45 m3. With the old meter's site added and the correction omitted, it stated 12.74 m3, and both passed the policy. A timely correction of a position could be omitted too, and was called late.
- **Cause.** The omission was judged by the earliest time that the record corrects among the exhibit's devices, which the maker chooses. A position counted as no time at all.
- **Fix.** An omitted correction must be late for every device of the exhibit, whichever field it corrects.
- **Cost.** An exhibit with devices on both sides of the deadline passes in neither form. One exhibit for each does.
- **Tests.** `log/two_totals_by_added_site.py` and `log/timely_position_is_omitted.py`, with both verifiers.
