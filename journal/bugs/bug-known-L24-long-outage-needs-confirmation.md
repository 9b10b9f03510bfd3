# A cell that was off for over 7 days needs `confirm-time` (L24)

**Found by** a review of the documented limits, and reproduced on real processes by an independent tester (a model instance). It is not fixed, and no fix was built.

**Cause.** A station has the same keys, disks and peers' messages after eight days without power as after a restart with a shared time source that is eight days ahead. No rule can act differently in the two.

| Rule for both | Result when the clock is wrong |
|---|---|
| Serve and evolve the keys | Evolution is irreversible. The cell [endorses nothing](bug-history-3-receive-times-in-the-future.md) until that time has come, and beyond 11 days signs nothing |
| Ack with the old keys | Sensors adopt the time of an ack and never step back, so their readings get false timestamps for good |
| Ask the sensors | Their frames prove a time only to the origin, a stolen sensor chooses it, and a sensor without a clock learns it from the cell |

The wait loses no acked reading and gives no wrong verdict, so it stays. A fix needs a source of time that is independent of the stations' own, such as an authenticated time service.

The rest of history-3 is the other side of this bound. Counting `q` endorsements from keys of up to 7 days later would end it, but whoever captured `q` stations could then taint a week of
verified readings in every deployment, which today's keys cannot do. That was rejected too.
