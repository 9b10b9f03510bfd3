# An archive without atomic creation got no table and no log

- **Found by** a tester of storage and file inputs.
- **Symptom.** Seals were archived, and no message named the cause.
- **Cause.** A directory created an object by a hard link, and S3 by `If-None-Match`.
- **Fix.** A directory without hard links creates it under the lock that replacements already take. A gateway writes the empty object `write-probe` to S3 at its start, and exits with the cause if the server answers 501.
- **Cost.** A gateway on such a server no longer archives seals. A silent S3 server delays the start by 5 s. A server that ignores the condition is not detected.
- **Test.** The cases `archive/archive_lacks_atomic_create.py`.
