# The verifier page called a genuine exhibit altered after its user's mistake

- **Found by** an independent tester (a model instance).
- **Symptom.** `Weir` for `weir`, another deployment's records, or a copy of `report.html` in the ZIP file gave "It is altered or false".
- **Cause.** The exit code alone selected the text, and 1 covers both a forgery and an unmet requirement.
- **Fix.** An unmet requirement and an ambiguous ZIP entry have their own error type and text. They stay rejected, because the further entry can be a decoy. The message names the exhibit's sites. Another deployment's records cannot be read, in both verifiers.
- **Test.** `mistyped_site_is_an_input_mismatch_and_an_altered_row_is_none`, the case `records-of-another-deployment`, and the page's test of a mistyped site.
- **Cost.** None.
