# Object Lock's versions of `log/checkpoint` reach a bucket's limit (open)

- **Found by** a tester of storage and file inputs.
- **Cause.** The format of the log fixes that name, each fresh cosignature rewrites it, and Object Lock keeps every version.
- **Rejected.** Rewriting it only when the log grows would pass the case, but 10,000 versions must last ten years, which is under three a day.
- **What is left to try.** A short retention for that one object with a lifecycle rule, which needs a real server to test; or one object for each day, which only this project's readers would find.
- **Test.** The case `log/object_versions_stop_log.py`.
