# A replaced relay can forge custody receipts for good (open)

**Found by** an independent tester (a model instance), on real processes. The wrong key was a lead from reading.

**Symptom.** With the `custody-keys` file of a declared and replaced relay, a jammer made three sensors drop 208 unacked readings.

**Cause.** A custody key depends only on a member's link key, so it stays valid until that member is replaced.

**Attempt, undone.** A key was for one hour, and the sensor accepted the keys from the hour before that of its last ack on. That limited the forgeries to two hours, but after ordinary faults
sensors refused honest receipts and lost samples: [beside a relay that was off for hours or had a wrong clock](bug-custody8-2-expired-keys-of-a-returning-relay.md), and
[without an ack or a clock](bug-custody8-3-new-sensor-refuses-receipts.md). That is worse than a bug that needs a captured station and a jam. A sensor cannot tell a relay that was off from one that was retired,
so any expiry has this cost.

**What was kept.** A member hands out keys only to a station in service. A relay cannot check a key, and used to keep a captured origin's wrong one until that origin's replacement. The sensors then thinned their
samples in an outage. The relay now asks further members until it has the keys of `k + 1`, and selects one by the frame's link tag.

| Other way to close it | Why it was not taken |
|---|---|
| A longer period | It only lengthens the absence after which an honest relay is refused, and the forgeries last as long |
| Keys per key epoch, with a rekey when a relay is retired | Any station can fetch any sensor's keys, so each retirement would rekey the whole basin, and each rekey voids a window of witnesses |
| A count of retirements in the ack | The shares cover only the digest and the time, and all firmware must accept the same ack |

No firmware helps a sensor that is jammed from before the replacement: it gets the same bytes as from a relay in service [without a backhaul](bug-known-J15-forged-custody-receipts.md).

**Tests.** The case sensors6-2 shows the bug. `wrong_custody_keys_of_k_members_do_not_void_all_receipts` and `relay_requests_custody_keys_until_k_plus_1_members_have_answered` cover the wrong key.

**Cost.** A relay outside the cell fetches and stores `k + 1` keys per sensor, once.
