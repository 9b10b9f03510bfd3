# One scheduler for the uplink

## The problem

[Each connection had its own window](uplink.md), so a follower competed as an equal with every one-off reader: in `scenarios/many-readers.toml` 6% of the
readings were seen in time. The simulator could not show how a change would act on a station, because it had a model of its own, with strict priorities
and perfect knowledge of the modem's queue.

## Options

| Option | Outcome |
|---|---|
| Keep the windows, and give followers a longer target delay | Not built. A greedy follower would starve repair, and the share would still depend on the number of connections |
| Extend the readers' rate limit, which followed TCP's smoothed round trip, to all classes | Not built. That signal lags by seconds, and an origin's own batch looks like congestion |
| Add up the windows of all connections | Not built. The windows forget the rate while idle, so each response on a satellite link starts with three round trips of slow start |
| One rate, of which a byte in flight uses `1 / target round trip`, adjusted at each delivery as in FAST TCP | Built. Weighted fair queueing divides it among the classes |

The rate outlives idle periods, and frames are paced over the path's round trip, so a burst does not fill the modem. The scheduler has no IO. The
simulator gives it a modem and selective acknowledgements, and its tests there keep all three link profiles over 75% busy with the follower above 30%, for
one and for ten other readers.

**Wrong guess.** When a path grows longer, the kernel's minimum round trip hides that for minutes and the rate falls to its floor. The first remedy took a new path
length after 10 s of deliveries that were 25% late. A mixed sample from the transition left the estimate between on time and 25% late, and the rate stayed at
2.4 KB/s. The condition is now that deliveries are late although the rate is at its floor.

**Requests are served at once.** Holding a reader's requests until its queue drains would save more work, but a short summary must overtake the same
reader's long responses, and its size is not known in advance. The reader cancels what it no longer needs.

## Result

The scheduler alone raised `many-readers` from 6% to 22% seen, with 2,443 point queries answered, while sweeps were still one-off reads. With sweeps as followers it
is 100%, with 2,316. The scheduler has not been measured on real rate-limited links; the windows that it replaced were.
