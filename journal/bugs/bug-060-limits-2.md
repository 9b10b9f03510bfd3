# A longer path throttled reads and repairs to 2 KB/s for five minutes

- **Found by** an independent tester of 0.6.0 (a model instance): after a failover from cellular to satellite links, `query --all` took 63 to 130 s instead of 10 to 16. It also caused 504s, slow refills and a failing `declare`.
- **Cause.** Linux keeps a connection's minimum round trip for 300 s. The peers' median delay over that minimum was added to each delivery to a reader. And a connection adopted a longer path only while the one shared rate
  was at its floor, which the other connections prevented. For the same reason one peer could lower everybody's rate: in the simulated uplink, delaying its acknowledgements by 400 ms cut a reader's share from 0.175 to 0.037.
- **Fix.** One rule, `PathDelay`: a delay that lasts 10 s at a level that the weighted classes cannot have caused belongs to the path. It now applies to the peers' median too. A delivery that is late even without that
  median lowers only a limit of its own connection, which then reaches its floor and adopts the path.
- **Options that lost.** The tester's trial took the minimum of the last 15 to 30 s for the path. The scheduler keeps a queue of 0.2 s on purpose, so that baseline would rise with every window of a long drain.
- **Wrong guesses.** The first version measured the peers only while frames waited, so a reader paid the 10 s and then a slow start from the floor. A peer's delay of 900 ms showed no fault in the old code, because such a
  connection counts as stalled; 400 and 600 ms do.
- **Cost.** A station reads `TCP_INFO` of its peers twice a second also while it is idle. With under three active peers there is no median, and one peer can still lower the rate.
- **Tests.** `new_reader_gets_the_link_after_the_paths_to_the_peers_have_grown` (a share of 0.07 before) and `peer_that_delays_its_acknowledgements_does_not_slow_a_reader` (the figures above).
- **`declare`.** After the fix it still failed once in five beside a captured member and a `query`, whose write-backs fill the links. It now gives the clocks 60 s once the declaration is in force. Only the tester's case shows that.
