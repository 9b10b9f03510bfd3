# The details named another delivery limit than the verdicts used

- **Found by** an author, from the code.
- **Symptom.** If a queued limit was attested after a newer one, the page named the newer one.
- **Cause.** It had its own order, by issue time.
- **Fix.** From exhibit version 6 on it uses the order of the verdicts. Earlier reports are compared byte for byte, and cannot have such an attestation.
- **Test.** `details_name_the_delivery_limit_that_was_attested_last`.
- **Cost.** None.
