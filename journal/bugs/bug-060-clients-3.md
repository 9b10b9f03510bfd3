# A rename truncated a running download

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** `readings?site=` ended normally with 16,768 of 120,930 rows, and `query` exited with 0 after 641.
- **Cause.** The filter had names from the first registry, and was matched against labels from each chunk's newer one. `latest` and paged reads had the same mistake.
- **Fix.** If a newer registry changes which rows of a sensor the filter selects, they are labelled by the first one. Verdicts stay fresh. A record that takes rows out of a token's scope fails the response, where it dropped them silently.
- **Test.** `a_stream_and_a_query_keep_their_selection_when_its_site_is_renamed` in `crates/pastnet/tests/gateway/api.rs`. With the 0.6.0 program, `query` printed 632 of 50,000 rows.
- **Cost.** After a new record, two lists of a sensor's spans for each chunk of a filtered read.
