# A gateway read months from the stations that it had just moved to the history table

- **Found by** `benchmarks/year_ten` at 3,650 days: a total got status 504, and two calendar months of one sensor were open.
- **Cause.** A read notes under the state's lock which ranges are in the table, reads those, and then takes the rest from the database. Pruning could move a partition and delete its hours
  in between. The read found them in neither, took them for lost, and opened them for the follower. That fits the observation: only the sensor that is being read is affected,
  in whole partitions, and a read that has just spent a second in the table meets the pruning at its front.
- **Why there was anything to prune.** Until the archiver has covered the closed months, the table's updates apply only records and report no backlog. The first gateway
  of an upgraded archive then imports the seals into its database, and prunes them later, across restarts. This was found by reading, and is unchanged: it costs only time and space.
- **Fix.** The read looks at the table's ranges again once it holds the database, under whose lock they grow, and returns to the table if they did.
- **Wrong guesses.** The chains of a partition's neighbors, and the cache of indexes, which is emptied only at this age. Neither can drop a whole month.
- **Test.** `hours_that_are_pruned_during_a_read_stay_closed`. The benchmark has not been run again at that age, so it is not shown that this was the only cause.
