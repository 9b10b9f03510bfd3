# An honest ZIP file with Unicode Path fields was rejected

- **Found by** an independent tester (a model instance).
- **Symptom.** The Rust verifier exited with 1 for an exhibit in a directory with a non-ASCII name, which the Python verifier accepted.
- **Cause.** An entry's header name, in a code page, had to have the bytes of its Unicode Path.
- **Fix.** The two may differ in their non-ASCII characters, which the names of an exhibit's files do not have. The Python verifier still needs code page 437.
- **Test.** `code_page_spelling_differs_only_outside_ascii` in `crates/verify/src/zip_entries.rs`.
- **Cost.** None.
