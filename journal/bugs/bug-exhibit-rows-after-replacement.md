# A replacement left verified rows of an exhibit unsupported

- **Found by** an independent tester (a model instance), in one of three runs at a load of ten times the cores.
- **Setup.** Seven stations, seals every 5 s, a sensor at 500 ms. Eleven exhibits of its site were made two minutes after its first readings. Then a copy of the deployment directory
  replaced one stopped, undeclared station, and `records --site` gave the records.
- **Symptom.** Both verifiers refused two exhibits with exit code 3: the 11 rows of the sensor's first 5 s were `unsupported`. The other nine were accepted.
- **Cause.** Those two have a copy of the first seal that stations 0, 3, 4, 5 and 6 signed, and an accepted one has a copy by stations 1 to 6. Station 0 was retired, and its replacement lists only what
  the other members hold. `exhibit` handed them only the signatures of summaries.
- **Fix.** It also hands them those of the seals of the last two key periods.
- **Wrong guess.** That a seal's digest would do, as a summary's does. A replacement lists a seal by its root, so the members keep the statement.
- **Test.** `signatures_of_a_recent_seal_are_kept_and_those_of_an_old_one_are_not` follows a signature from the exhibit to the list of roots. The race was not reproduced on real processes afterwards.
