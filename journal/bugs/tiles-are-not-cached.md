# The log's tiles were served with `Cache-Control: no-store`

- **Found by** an independent tester (a model instance).
- **Symptom.** `tlog-tiles` recommends caching them.
- **Cause.** One header applied to all responses.
- **Fix.** Files under `tile/` have `private, max-age=86400`.
- **Test.** `log/tiles_are_not_cached.py`.
- **Cost.** After a new log has taken over the path, a client's cache can fail its checks for a day.
- **Rejected.** `immutable`, because of that takeover, and `public`, because the files need a token.
