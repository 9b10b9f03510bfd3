# gateway-6, record-6, J37: the gateway relied on records that only a minority had

**Found by** an independent tester (a model instance).

**How it showed.** A declaration reached two stations and gateway B. A client stayed with gateway A, which lacked it, for over a minute and then moved
to B. Its rows stayed `verified` for good. A rating could likewise apply in the gateway and not in `query`.

**Cause.** The replica logged a record's effects when it first saw the record. A foreign cursor assumes that a quorum had whatever was logged a minute
before its as-of time. The follower wrote back only the cell's own declarations.

**Fix.** The follower writes back every record that a reader does, and both now include amendments. A series remembers, also across a restart, that
its basis is unacknowledged, and logs the effects again once `q` slots name the records. Meanwhile the feed holds the cell back, so that a client
never has an effect that another gateway might not know of, and other requests read the sensor from the stations. A larger margin was no option, since
a partition has no bound.

**Test.** `a_record_of_a_minority_is_written_back_before_it_counts` in `crates/client/tests/follower.rs`, and
`the_effect_of_a_record_is_logged_again_when_it_is_acknowledged` in `crates/gateway/src/replica/series.rs`.

**Cost.** A record that a poll finds on fewer than `q` slots delays the feed of its cell by a further poll. The replica's format is version 3.
