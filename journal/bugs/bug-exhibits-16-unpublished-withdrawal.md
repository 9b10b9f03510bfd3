# An unpublished withdrawal showed tainted readings as verified

- **Found by** an independent tester (a model instance).
- **Symptom.** Both verifiers accepted 1,501 m3 for 1.5, also with `--records`.
- **Cause.** Only series records had to be named by `k + 1` summaries.
- **Fix.** So must every definition, declaration, end of service, amendment, limit, withdrawal and revocation that affects a sensor by its as-of time.
  Otherwise the exit code is 3, in every version: a notice would let the maker choose an older one.
- **Test.** The cases `unlisted-*` and `mutated-*` in `crates/exhibit/tests/cases`.
- **Cost.** An earlier exhibit from an archive with a retroactive declaration needs `--records`.
