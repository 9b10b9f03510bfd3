# The gateway judged the copies of a seal separately

- **Found by** an independent tester (a model instance), after the fix of J20b.
- **Symptom.** With four stations declared, `/api/v1/totals` gave 166 m3 and `total` 251, in 3 of 4 runs. A restart of the gateway corrected it.
- **Cause.** The follower's pool did not merge the signatures of a seal's copies. The follower also asked for other copies only until the range's next
  evaluation after a new record, so it missed those of a slow or absent member, and those of a later seal.
- **Fix.** A new copy gets the signatures of the pooled ones before it can evict them. While a range has a `notaries_compromised` reading, each counted
  slot is asked once. It is asked again after a failure, a new record, or a change in the number of seals that it lists.
- **Test.** `seal_signatures_are_merged_across_the_copies_of_all_stations`, `a_seal_copy_is_fetched_from_a_station_that_recovers` and
  `copies_of_a_void_seal_are_fetched_again_only_for_a_later_seal` in `crates/client/tests/follower.rs`, and the case readers6-1.
- **Cost.** With over `k` stations declared, such a range is fetched from every member again after each seal in it. The slots are asked in turn, and
  the reading is `notaries_compromised` until the last needed copy arrives.
