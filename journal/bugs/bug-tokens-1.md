# The gateway did not replace a damaged timestamp token

- **Found by** an independent tester (a model instance).
- **Symptom.** A truncated token stayed the only one of its seal.
- **Cause.** A seal counted as anchored if an object had the name of a token.
- **Fix.** The audit verifies the tokens of each window, and queues a seal that has no valid one of a configured authority.
- **Test.** The end of `test_requests_are_paced_and_only_tokens_under_the_configured_root_are_stored` in `tests/gateway/test_archive.py`. The case
  passed on real processes.
- **Cost.** The audit reads each token, and its seal once more (not measured). If an authority's old root is removed from its file, its seals get new
  tokens.
