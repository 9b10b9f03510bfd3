# Refused frames and captured members made relays shed sensors

- **Found by** two independent testers of 0.6.0 (model instances). A declared and retired sensor kept 263 of 263 readings of its neighbours unverified with two frames a second (core-2). Two captured members made
  17 to 27% of the readings late on idle links (limits-3).
- **Cause.** A relay took any request without a reply for congestion. An origin sends none for a frame that the slots refuse or that has an old key epoch, and it waits up to 5 s for a silent member's share. Once one honest
  origin had counted, the two captured ones then added 6% each second for 21 s.
- **Fix.** A late request counts only if a probe of its origin finds a queue: the origin says that it has lacked capacity or held a batch for 3.5 s within 8 s, or the probe itself is late. The probe is a `Forward` without
  a frame, which 0.6.0 already rejects, so no message changes. The seconds of the `k` most congested origins add nothing, and shedding starts only at `2k + 1` congested origins.
- **Options that lost, on paper.** A reply to each refused request needs every path to remember it, and the spool would keep the junk. Counting only slow acks fails, because a thief can ask for the shares of a member that answers late.
- **What failed.** The probe alone ended core-2, and left limits-3 at 12% late. The queues are real, but brief: all sensors turn to one origin at a time, and on a narrow link its batch then waits for over 2 s.
  The simulator showed the same, as readings seen within 60 s in `two-captured-members.toml`, and in a cell of 4,700 sensors at 4 s on narrow links (one run each):

  | Rule | Two captured members | Overload |
  |---|---|---|
  | 0.6.0 | 58.5% | 28.7% |
  | A batch waits for 2 s, or a retry is dropped | 74.6% | 28.3% |
  | 5 s, or a retry is dropped | 91.1 to 99.8% (three seeds) | 26.4% |
  | 3.5 s | 88.3 to 100% (four seeds) | 28.4% |
  | 3.5 s, and `2k + 1` origins to start | 99.5 to 100% (four seeds) | 28.5% |
  | No shedding | 99.5% | 18.5% |
- **Cost.** Up to one probe a second for each origin with four unanswered requests. An upgraded relay gets no report of congestion from an origin of 0.6.0.
- **Not done.** The same sensors are always shed, so a tamper reading still waits for the end of an overload.
- **Tests.** `requests_that_the_slots_refuse_shed_no_sensor` failed in its eighth second without the probe's condition. `k_silent_origins_do_not_prolong_a_second_of_congestion_at_another` tests the second rule.
  `two-captured-members.toml` fails on 0.6.0.
- **Replaced.** The members' reports of [overload queues](../overload-queues.md) have since taken the place of the probe. `k_members_can_neither_start_nor_raise_nor_prolong_shedding` tests their rule.
