# `key revoke` and `withdraw` can take an equal record for a copy (records6-4, 5)

- **Found by** an independent tester (a model instance).
- **Symptom.** After the ratings A, B and A with one start and one reason, voiding the key of the first A also withdraws the second, with a warning, so B applies.
  Withdrawing the second A by the id of a copy also withdraws the first.
- **Cause.** A copy does not name its original.
- **Open.** The order A, B, A on one device is also what `publish` writes when a late copy of B would win the tie. Taking it for a new addition would keep a thief's rating in
  force. A fix needs the original's id in each copy, and cannot tell apart the copies that earlier releases signed. It was not built.
- **Test.** The expected failures records6-4 and records6-5.
