# "Accepted" did not say until when thefts were checked

- **Found by** an independent tester of 0.6.0 (a model instance). With an outdated records file, the verifier page hid its line about later thefts, and the date was only among the findings.
- **Fix.** The verdict's own text has that time, and whether anything is proved against the observatory, in both verifiers. The page shows that text.
- **Test.** `temporary_rating_or_shift_leaves_later_rows_and_exhibits_as_they_are` compares it with the records' as-of time.
