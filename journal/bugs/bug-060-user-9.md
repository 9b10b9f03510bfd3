# The guide's backup could be empty, and was readable by all

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** Below a directory named `data`, the backup had no file. With the umask 022 it had the mode 0644. A restore also revived revoked tokens.
- **Cause.** `tar` applied the exclusions to the deployment's own path, and created the file.
- **Fix.** The guide creates the file with the mode 0600, and runs `tar` inside the deployment.
- **Test.** `backup_is_private_and_complete_below_any_directory`.
- **Remains.** The tokens. A revocation is only in the gateway's own file, so a restored gateway has no source for it. No fix was tried.
