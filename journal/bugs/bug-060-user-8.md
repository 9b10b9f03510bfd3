# The hint `--correct-past` corrected nothing

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** After an amendment from `ft` to `cm`, the printed hint gave "Amended 0 fields" and the exit code 0.
- **Cause.** A correction stops at the field's last amendment, which the hinting command had just made.
- **Fix.** The hint names `--overwrite-amendments` too, and a correction that changes nothing for this reason exits with 1.
- **Test.** `hint_of_an_amendment_corrects_the_past`.
- **Cost.** The repetition of a finished correction also exits with 1 if the table has a field that was once amended.
