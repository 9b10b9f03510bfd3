# The gateway verifies rows that `query` calls `notaries_compromised`

- **Found by** an independent tester (a model instance).
- **Symptom.** Two members were paused for 15 s, and three others were declared 20 s later. 100 to 370 rows differed, in three of three runs, also in
  the feed and with 0.4.0. With 100 s before the declarations none differed, and a new gateway agrees with `query`.
- **Cause.** Not proven. The reopened range is probably evaluated with testimony that the follower's pool still holds, and that the stations dropped
  when they sealed it. The verdict then rests on real signatures.
- **Fix.** Open; no change was tried. The stations' loss of that testimony is J10. Making the gateway forget valid evidence would give equal answers
  by losing a proof.
- **Test.** The expected failure `custody8-4`.
- **Cost.** None.
