# One damaged timestamp token failed every exhibit of its seal

- **Found by** an independent tester (a model instance).
- **Symptom.** `exhibit` and the API failed because of a truncated token in the archive, although tokens are optional.
- **Cause.** A parse error was treated like a failed read.
- **Fix.** A token that cannot be parsed is left out with a warning. A failed read still fails the export, since a retry can include the token.
- **Test.** `damaged_token_is_omitted`.
- **Cost.** The seal's readings have no outside timestamp in that exhibit, which its report states.
