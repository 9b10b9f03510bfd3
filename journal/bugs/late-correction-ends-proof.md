# One late correction ended the proof of a device's past

- **Found by** an independent tester (a model instance).
- **Symptom.** After `add --update --correct-past` of readings that were over 8 days old, no exhibit of them passed `verify --policy --log`: a new one applied a late record, and an earlier one was changed by it.
- **Cause.** A registry applied every effective correction, so the description that was logged in time could not be stated.
- **Fix.** A registry can omit corrections. With the log, a verifier omits the late ones of the newer records, and a new exhibit can name those that it omits. Either is accepted only if the correction is late and follows the exhibit's end, so a policy never accepts both descriptions. The report and both verifiers list it apart.
- **Test.** The cases `policy-*correction*-omitted` and `policy-late-correction-in-newer-records` in both verifiers, and `tests/known_bugs/log/late_correction_ends_proof.py`.
- **The earlier test was wrong.** It required the policy to accept the corrected rows. That would let the observatory relabel July's cfs as l/s in September, which the case `policy-unit-corrected` forbids. It now requires exit code 3 for those, and 0 for both exhibits as logged. Its control requires the opposite.
- **Cost.** Exhibit version 7 has the key `omitted_corrections`, and `exhibit` an option. The gateway does not offer it.
- **Option that lost.** On paper: proving lateness by a tree head that lacks the entry, as for seals. An idle log may have no such head. The record's own issue time admits the lateness instead.
- **A hole in the first version.** A correction that was cosigned in time and dated ahead passed when applied, and also when omitted if its maker hid the early tree heads. An applied correction's issue time must now be timely too: the case `policy-correction-dated-ahead`.
- **What remains.** An end of service or a revocation changes verdicts, which stations' summaries and seals also reflect, so omitting one was not attempted. For a seal that no cosigner saw in time no fix exists: nothing outside the observatory tells it from one that was made later.
