# A socket sent all last fragments first

**Found by** an independent tester (a model instance), by reading the code.

**Symptom.** Two fragmented frames of one sensor in one flush of `fleet`, or two fragmented replies in one flush of a station, left as the two short fragments and then the two long ones.
A receiver keeps one incomplete datagram per sensor, so it could complete neither.

**Cause.** `flush_datagrams` sorted by length, to send equal datagrams in one call.

**Fix.** Fragments keep their order for each destination.

**Test.** `fragments_of_successive_datagrams_keep_their_order`. The tester's 21 of 500 sensors that did not drain were not run again.

**Cost.** More system calls for fragments.
