# The dashboard had false messages and labels

- **Found by** an independent tester (a model instance).
- **Symptom.** A revoked token gave "the gateway does not answer", a counter's records all read "counter", and a limited token saw "7 of 0 stations serve". Search stopped silently, a download's error stayed, and a register's total started as a rate.
- **Cause.** Each case was not handled. A browser can report status 401 as a network error, and refuses a relative URL on a page whose address has credentials.
- **Fix.** Requests use absolute URLs, and after a failure `healthz` tells whether the gateway runs. The others got their text, reset or default. Withdrawn annotations and the columns on a phone remain.
- **Test.** `test_every_panel_shows_only_the_sites_of_the_token`, `test_search_says_that_more_match` and `test_download_error_disappears_when_the_range_is_corrected`.
- **Cost.** One request for each failed one.
