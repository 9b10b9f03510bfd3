# Valid RFC 3161 replies were refused

- **Found by** an independent tester (a model instance).
- **Symptom.** An authority never gave a token if its reply had an attribute certificate (a), a repeated certificate (b), a policy such as 1.2.3 (c),
  or a signer whose `certificatePolicies` is critical (d).
- **Cause.** `cms` 0.2 decodes every certificate choice and rejects duplicates, `const-oid` 0.9 rejects short identifiers, and `webpki` processes no
  policies.
- **Fix.** `SignedData` is declared in `asn1.rs` and only plain certificates are decoded. The unused policy stays undecoded. **Form d stays open:**
  RFC 5280 section 4.2.1.4 requires a validator that cannot interpret the critical extension to reject the certificate, and `webpki` has no hook for
  it.
- **Test.** `unused_certificates_and_a_short_policy_do_not_invalidate_a_token` in `crates/anchor/tests/tokens.rs`. Cases a to c passed on real
  processes.
- **Cost.** None.
