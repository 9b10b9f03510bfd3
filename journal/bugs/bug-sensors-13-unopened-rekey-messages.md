# A thief rewrote a sensor's past with its unopened rekey messages

**Found by** an independent tester (a model instance).

**Symptom.** A sensor that was jammed through three replacements measured 1, 2, 3, 4, 5 and was opened 25 s later. With two captured
stations' secrets, its thief got 63, 63, 63, 63, 63 `verified` at those indices and times. After five replacements it needed no station.

**Cause.** The rekey key advances only when a message is applied. A message holds the new slot's index seed and its time chain from the
start of the tenure, and any origin gives it out. A successor vouched for every valid witness in its tenure.

**Fix,** at the stations, so it holds for released firmware. A successor records the second in which it first held a valid witness of the sensor.
If the sensor made that witness, the message's key is erased; if a thief did, the theft is over. From `clock_tolerance` after that second it
vouches as before. For an earlier reading it also needs the testimony of `k + 1` undeclared slots. By induction the first honest signer of any
reading then used keys that no thief had for that time.

- The second is [in the keys directory](bug-lost-disks-erase-key-proofs.md), and no receive time in the station's own testimony precedes it. A replay, a catch-up and the log
  of an earlier release therefore restore it. Losing it only makes it later.
- Sensors without a message for the slot got their keys when they were issued, and are exempt.

**Rejected.**

- The first rule alone. A successor that starts late or loses its disk would abstain for a whole backlog, and with two more faults those readings would never verify.
- Deriving the time from any certificate in the tenure, which needs no storage. It is unsound beside the `k + 1` rule: a thief can add the successors'
  witnesses to one genuine buffered reading, and then rewrite the next ones.
- The key epoch or link tag of a frame as the proof. A captured origin can forge the first, and the second has 32 bits.

**What cannot be fixed.** That thief can still give a used index to a reading with a timestamp *after* the theft, if the sensor lacked `f` slots' keys, so
that the genuine reading could never verify. A message cannot start the index chain later, since released firmware takes it as the seed. Only the old slots
can prove an index, and at most `k` of them remain. To the successors, `k` captured old slots that support a thief look like `k` honest ones that support
the sensor, and with every slot replaced there is none. Refutations do not help, since `k` captured old slots can refute the sensor as `k` honest ones refute the thief. Refusing both would strand the honest sensor. The thief gains what it would have if the sensor
had skipped those samples.

**Tests.** `crates/sim/tests/regressions/thief-opens-rekey-messages.toml` (the simulator's thief now opens pending messages),
`successor_vouches_before_its_first_valid_witness_only_after_k_plus_one_slots` and
`backlog_is_certified_after_all_successors_restart_and_two_lose_their_disks`.

**Cost.** A successor's testimony for a sensor's first readings waits for that of `k + 1` others. If fewer can testify, as after a recovery with at most `k`
survivors, the readings until `clock_tolerance` after the first valid window never verify.
