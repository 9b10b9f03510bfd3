# Reads fail under overload although every station is intact

**Found by** [the restored liveness rule](test-audit.md), in `scenarios/overload-narrow.toml`.

**Fixed** later: see [reads on saturated links](reads-on-full-links.md).

**Symptom.** With seed 0, 23 point queries fail between 210 and 251 s, each because at least three stations' requests timed out.

**Cause.** The uplink scheduler starves the reader's connection for longer than its idle timeout. A temporary build printed each uplink's state every 10 s.

- Saves and testimony leave the weighted classes 2 to 10 kB/s of a link's 32.
- One-off reads have weight 16 until their connection has had 128 KiB, and then weight 1, against 256 of followers, repair and backlogs. The simulator's point queries share one connection.
- At weight 1, a frame of 1,280 bytes waits for about 330 kB of the others. The traced station's connection passed 128 KiB in the 10 s before the first failure, and then delivered no byte for over 20 s with responses queued.
- A real client gives up after 10 s without progress, and the simulator after 20 s without a response. `READ_AGING_S` is 45 s, and applies only to long responses.

A real `query` that has read 128 KiB from a saturated station should therefore fail too. That was not run. The failure is an error, never a wrong answer.

**Attempt.** Each class of one-off reads got a turn at least every 3 s. The violations fell from 23 to 3, but the run skipped 45 point queries, and missed `backlog` (272 s of 240) and `timely_again` (131 s of 60). It was not kept.

**What is left to try.** A frame that only shows progress, which costs a few bytes instead of a turn. The simulator would have to model the client's idle timeout by bytes, not by whole responses.

**Second attempt.** With relays that shed sensors, seed 0 still has 2 such failures. A weight of 16 for every one-off read gave 6 and 4 on seeds 0 and 1, so the weight is not the only cause. It was not kept.
