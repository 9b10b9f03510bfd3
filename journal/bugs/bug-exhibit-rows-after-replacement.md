# A replacement left verified rows of an exhibit unsupported

- **Found by** an independent tester (a model instance), in one of three runs at a load of ten times the cores. It is open.
- **Setup.** Seven stations, seals every 5 s, a sensor at 500 ms. Eleven exhibits of its site were made two minutes after its first readings. Then a copy of the deployment directory
  replaced one stopped, undeclared station, and `records --site` gave the records.
- **Symptom.** Both verifiers refused two exhibits with exit code 3: the 11 rows of the sensor's first 5 s were `unsupported`. The other nine were accepted.
- **Untested guess.** Those exhibits have a copy of the first seal with exactly `q` signatures, one by the retired station, and the members whose lists the replacement took hold a copy with other signers.
  `exhibit` hands only the signatures of summaries to the members.
