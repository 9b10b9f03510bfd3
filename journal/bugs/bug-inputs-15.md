# Valid RFC 3161 replies were refused

- **Found by** an independent tester (a model instance).
- **Symptom.** An authority never gave a token if its reply had an attribute certificate (a), a repeated certificate (b), a policy such as 1.2.3 (c),
  or a signer whose `certificatePolicies` is critical (d).
- **Cause.** `cms` 0.2 decodes every certificate choice and rejects duplicates, `const-oid` 0.9 rejects short identifiers, and `webpki` processes no
  policies.
- **Fix.** `SignedData` is declared in `asn1.rs` and only plain certificates are decoded. The unused policy stays undecoded.
- **Fix of d.** RFC 5280 section 4.2.1.4 requires a validator to interpret the critical extension and its qualifiers, or else to reject the certificate.
  `policies.rs` accepts any policy with the RFC's two qualifiers. `webpki` has no hook for extensions, so it gets a copy without the critical flag, and
  checks the signature over the original bytes. Other qualifiers and critical policy constraints are still refused.
- **Test.** `unused_certificates_and_a_short_policy_do_not_invalidate_a_token` in `crates/anchor/tests/tokens.rs`. For d, the two tests
  `critical_certificate_policies_*`, which failed without the fix. Cases a to d passed on real processes.
- **Cost.** None.
