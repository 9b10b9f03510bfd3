# A stream's later pages could be older than its `Pastnet-As-Of`

- **Found by** an independent tester (a model instance), from reading the code.
- **Symptom.** After the first MiB of `readings`, `export` or `summaries`, a page could come from a range that lagged the cell's proof by up to 10 s, or
  from a declared sensor's earlier search for forks. The header then promised readings that the page lacked. It was shown in a unit test, and not on real processes.
- **Cause.** Each page lowers the answer's as-of time, which has no effect once the header has been sent.
- **Fix.** From then on, a part that is complete only as of an earlier time counts as expired: the request waits for the follower, or reads it from the stations.
  A quorum that is asked later knows all that the header's did, so its clocks do not matter.
- **Test.** `no_page_is_older_than_a_header_that_has_been_sent` in `crates/gateway/src/replica/read.rs`, and
  `an_attestation_is_marked_as_sent_once_the_header_states_it` in `crates/gateway/src/streaming.rs`.
- **Cost.** In its first seconds, a large response of live data can wait up to 2 s for each batch, and read lagging ranges and declared sensors from the stations.
- **Not a fault: members whose clocks are a year behind.** The as-of time is the `q`-th latest of all members' latest answers, so `k` members lower it only while
  the quorum needs one of them, as in the gateway's first poll. The lower time is still true, and `totals` then reads from the stations or answers 503.
  `two_stations_with_early_clocks_lower_only_the_first_proof` in `crates/client/tests/follower.rs` checks the former.
