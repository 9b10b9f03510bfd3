# An interrupted copy could leave the archive's registry invalid

- **Found by** an independent tester (a model instance), from reading.
- **Symptom.** Every reader of the archive failed until the gateway's next pass.
- **Cause.** Root-signed records were stored first, and so a root-signed withdrawal before the operator's declaration.
- **Fix.** Each record is stored after its dependencies.
- **Test.** `interrupted_copy_is_a_valid_registry` in `crates/archive/tests/registry.rs`.
- **Cost.** None.
