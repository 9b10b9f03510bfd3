# A disk that was full once left `registry` unreadable

- **Found by** an independent tester of 0.6.0 (a model instance). A gateway could not append a declaration, later appended its withdrawal, and every command then failed with "it holds an invalid record".
- **Cause.** A failed append was never repeated, a short one could end between a record and its dependency, and the loader refused the whole file for one such record.
- **Fix.** The file is a cache of what the stations hold, so the loader leaves out a record whose dependency is missing, and the next refresh fetches both. Any other invalid record is still refused. A client also repeats a failed save with its next one.
- **Changed test.** `authorized_record_is_refused_without_its_signers_certificate` expected the load to fail. It now expects that the record is not accepted.
- **Cost.** Such a file is inserted record by record until it is complete.
- **Test.** `registry_file_that_lacks_a_dependency_is_completed`.
