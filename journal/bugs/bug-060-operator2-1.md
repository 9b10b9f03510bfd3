# Recovering five or more members stopped all sampling until the successors ran

- **Found by** a new tester of 0.6.0 (a model instance), with successors on real hosts that were installed 90 s after `recover-cell`: gaps of 56 to 82 s, and no skipped sample reported. Local successors start within a second, so no test saw it.
- **Cause.** With `n - k` new members, an origin sent an encrypting sensor all rekey messages before it checked for a quorum. The sensor then paused until an ack that no quorum could give.
- **Fix.** Without a quorum the origin holds the messages, unless the sensor already has `f` of them, and so would sample without a quorum of tags. The longest gap was then 6 s.
- **Test.** `tests/checks/fixed-bugs.sh` runs the tester's case, which fails on 0.6.0.
