# The load balancer test of the feed failed now and then

- **Symptom.** `a_complete_cell_waits_for_the_batches_of_the_others_behind_a_load_balancer` failed in 2 of 3 whole CI runs: `has_more` was true
  after the fourth response of all five clients. The first guess, expired proofs under load, was wrong.
- **Cause.** The test was wrong. A batch ends with its last row or needs one more response, depending on where the replica has split the series. In
  1 of 3 traced runs the copy was complete after the third response. The fourth then began a new batch, as it should.
- **Replacement.** The test asserts the rule itself: within four responses `has_more` is false, and no row has come twice. The cells have one and three
  sensors with rows, so the first always ends before the second. With two and three they could end together, and the pause went untested.
