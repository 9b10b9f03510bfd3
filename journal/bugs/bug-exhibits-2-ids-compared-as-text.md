# The Python verifier compared ids as text

- **Found by** an independent tester (a model instance).
- **Symptom.** A maker wrote the record ids of an attestation in upper case. The Python verifier then ignored the attested correction, and accepted 61.1 m3 for 0.03 m3.
- **Cause.** An attestation's id covers the decoded bytes, and the look-up used the text. `bytes.fromhex` also skips spaces and takes any length.
- **Fix.** `normalize_digests` gives every id, key and digest of a header one spelling when the record is parsed. That covers withdrawals, activations, revocations and root lists too.
- **Test.** The cases `upper-case-id*` and `spaced-id*` in `crates/exhibit/tests/cases/aliases.rs`, run by `tests/checks/second-verifier.sh`.
- **Cost.** None. The verifier that earlier exhibits enclose stays deceivable.
