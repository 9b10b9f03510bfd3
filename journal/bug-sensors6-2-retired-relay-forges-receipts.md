# A replaced relay could forge custody receipts for good (limited to two hours)

**Found by** an independent tester (a model instance), on real processes. The wrong key was a lead from reading.

**Symptom.** With the `custody-keys` file of a declared and replaced relay, a jammer made three sensors drop 208 unacked readings.

**Cause.** A custody key depended only on a member's link key, so it stayed valid until that member was replaced.

**Fix.** A key is for one hour, and a member hands out only the current one, and only to a station in service. The sensor accepts the keys from the hour before that of its last ack on.
An outage brings no ack, so the key of an honest relay outlasts it. The sensor needs no new state: its clock has the time of that ack. After a restart it takes the timestamp of the last
block that left its buffer.

**The wrong key.** A relay cannot check a key, and kept a captured origin's wrong one until that origin's replacement. The sensors then thinned their samples in an outage. The relay now asks
`k + 1` members, selects a key by the frame's link tag, and renews by its own clock, whatever hour a member states.

**What remains.** The keys work until the sensor gets an ack one to two hours after their fetch, which the case sensors6-2 still shows.

| Way to close that | Why it was not taken |
|---|---|
| A shorter period | Every relay fetches and rewrites all its keys once per period, and a key must stay valid from one frame of a slow sensor to its next. A window always remains |
| Keys per key epoch, with a rekey when a relay is retired | Any station can fetch any sensor's keys, so each retirement would rekey the whole basin, and each rekey voids a window of witnesses |
| A count of retirements in the ack | The shares cover only the digest and the time, and all firmware must accept the same ack |

No firmware helps a sensor that is jammed from before the replacement: it gets the same bytes as from a relay in service [without a backhaul](bug-known-J15-forged-custody-receipts.md).

**Tests.** `custody_key_lasts_through_an_outage_and_expires_with_an_ack_two_periods_later`, `wrong_custody_keys_of_k_members_do_not_void_all_receipts_or_prevent_the_renewal` and the case
sensors6-2-expired. The case's script follows the new formats of the file and the receipt; its workload and checks are unchanged.

**Cost.** Two bytes per tagged receipt. A relay outside the cell exchanges about 75 bytes per sensor and hour, and rewrites its file. Its receipts are refused if it was cut off for over an hour while the sensor
got acks through another relay, and after two hours of evictions by a sensor that restarted in the outage, whose readings are then `clock_unknown`. The sensor then thins its samples as in a jam.
