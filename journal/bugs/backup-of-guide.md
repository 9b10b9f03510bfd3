# Restoring the guide's backup revived revoked tokens

- **Found by** an independent tester (a model instance).
- **Symptom.** A token that was revoked after the backup got status 200 after the restore.
- **Cause.** The backup had `issued-tokens.json`, and nothing else records a revocation.
- **Fix.** The backup leaves the file out, like the stations' keys. A restore keeps the present one, and after a loss there is none.
- **Test.** `operator/backup_of_guide.py`, which runs the guide's command.
- **Cost.** After the loss of the only gateway's disk, all tokens must be issued again. A backup by another command still has the file.
- **Rejected.** Binding the file to its inode, because the guide copies it to further gateways. A separate list of revocations is lost with the disk.
