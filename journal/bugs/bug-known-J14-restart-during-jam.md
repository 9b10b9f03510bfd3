# A restart during a jam gave `clock_unknown` readings

**Found by** an independent tester (a model instance), on real processes. In a jam of 10 minutes with a restart, 105 of 218 acked readings were `unverifiable,clock_unknown` for good.

**Cause.** A reset loses the time, and only the cell can prove it. After 8 minutes the sensor samples with a lower bound as its timestamp. The verdict discarded that bound, and the
upper one that the receipt proves.

**Fix.** Such a reading verifies with that interval as its clock error, up to 35 minutes, which is the largest error that a sensor can state itself. It changes no sensor and no frame.
An end of service is judged at the upper end. A wide interval is treated like a late receipt, so the arguments for finality carry over: more evidence can only narrow it.

| Option | Result |
|---|---|
| Keep the values and the keys, and tag after the ack | A thief who opens the sensor during the jam rewrites its buffer |
| Issue each value again under its true timestamp | The keys of those periods are erased |
| Narrow the interval by a later block, or by a reported clock step | A thief chooses both, and so moves genuine values in time |
| Take no sample | Loses more |
| The interval from the timestamp to the receipt | Chosen |

**Wrong guesses.**

- The first analysis asked only what a sensor can tag, and concluded that nothing could be done.
- That the timestamp is an exact lower bound. It continues the estimate from before the restart, which can be ahead by its clock error: 26 s after 72 hours without an ack.
  A reading that arrives promptly would then claim an error of a few seconds. The error is therefore at least 65,536 ms, which covers a week.

**What stays.** The downtime counts towards the interval, as does the rest of the jam. Beyond 35 minutes a reading is still `clock_unknown`: two runs that differ only in the
downtime give the sensor the same state, so nothing that it tags can tell them apart.

**Tests.** `restart-during-jam.toml`, `unknown_clock_is_verified_only_once_q_slots_list_a_narrow_interval`, and the exhibits `unknown-clock` and `unknown-clock-version-4` for both verifiers.
