# totals4-6: a reading in flight kept an exhibit from being renewed

- **Found by** an independent tester (a model instance).
- **Symptom.** An exhibit was made while its sensor was sending. After three signers were replaced, `verify --records` exited with 3, although `records` had its path.
- **Cause.** A renewal required every reading with a timestamp before the as-of time, also one that arrived after it.
- **Fix.** Both verifiers let the page lack a reading whose `received_at` is in the as-of second or later. No clock tolerance is needed: of `k + 1` slots with an
  earlier receipt one signed a summary, on the same clock.
- **Test.** The cases `renewed-reading-in-flight` and `renewed-backlog`, and the refused `renewed-reading-received-before-as-of` and `renewed-backlog-with-open-window`.
- **Cost.** `received_at` includes the wait for witnesses, so the holder of `q` retired keys can omit a row of the last 60 s that was acked and still `pending`. That changes no
  verified row and no total, and the verifiers name a time 60 s earlier when they accept a renewed exhibit.
- **Open.** With a `window_length` above 1, a backlog older than 60 s that arrives after the as-of time still gives 3. Its first readings cannot be told from acked
  ones whose witnesses came late, so a fix would accept a forged exhibit that omits those. A new exhibit has the backlog.
