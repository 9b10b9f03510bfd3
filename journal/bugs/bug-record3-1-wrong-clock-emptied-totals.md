# One station with a wrong clock still emptied the gateway's totals

- **Found by** an independent tester (a model instance).
- **Symptom.** `/api/v1/totals` of a past period answered 200 without a total in 170 of 833 polls. With two other members off, `total` and an accepted
  exhibit had none either.
- **Cause.** The follower takes the first quorum, whatever its clocks. The reader waits for a better one, and succeeded if there was none.
- **Fix.** A page says whether a wrong clock holds its as-of time back, and totals then fail. The gateway reads a total from the stations if the
  replica's as-of time precedes the range's end and is over a minute old. Other answers keep stating the early time.
- **Test.** `page_whose_quorum_needs_a_wrong_clock_is_refused_for_totals` in `crates/client/tests/reader.rs`. The gateway's second read has only the
  case.
- **Cost.** Without `q` right clocks there is no total of the time since the wrong one was last confirmed.
