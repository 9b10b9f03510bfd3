# `audit --log URL` refused ordinary web servers

- **Found by** a tester of storage and file inputs.
- **Symptom.** Bundles with `Content-Encoding: gzip` did not match the tree head, and a 403 for an absent file asked for a token.
- **Cause.** The client decoded nothing, and took only 404 for absence.
- **Fix.** It decompresses, within the limit of a file. Once the server has returned a file, 403 means absent. A server could always withhold a file with 404, so this trusts it no further.
- **Test.** `a_web_server_may_compress_files_and_forbid_absent_ones`, and the cases `log/audit_refuses_mirror.py`.
