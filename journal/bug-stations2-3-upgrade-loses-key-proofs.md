# Readings that were buffered during the upgrade never verified

**Found by** an independent tester (a model instance).

**Symptom.** Release 0.4.0 replaced five members, and sealed every reading. The sensors buffered during the upgrade. Those readings were acked, and never verified.

**Cause.** The [fix for unopened rekey messages](bug-sensors-13-unopened-rekey-messages.md) restored a successor's key proof from its own testimony, which a
checkpoint drops after the seal. The five successors then waited for `k + 1` slots, and only two were original.

**Fix.** A successor takes the end of a closed range in a checkpoint of an earlier release as its proof, if at that timestamp `q` slots belonged to it or to
successors with a later key epoch. The `f` oldest members thus have a proof or need none, and the others follow their testimony. A seal does not name the
signers of its certificates, so the successor's own work cannot be found in it.

**Why it is sound.** The range ends at a certified reading; ranges that are old enough to have been closed by expiry are left out. Its `q` signers and those `q` slots share
`k + 1`, so an honest one had a valid witness. Messages open in order, so whoever made that witness had opened this slot's message, or was issued later and cannot.

- If the sensor made it, it had erased the message's key and the keys before that timestamp.
- If a thief made it, the thief was using the messages against release 0.4, which let it rewrite all of that time anyway. It can go on after the upgrade,
  for the time since the sealed reading. No thief that first acts after the upgrade gains anything.

The second case is why this release's seals must not count: a thief could add the successors' witnesses to one genuine reading, and rewrite the next ones. Its
checkpoints therefore use a new record kind for closed ranges.

**Rejected.** Any sealed reading in the tenure: `k` captured signers can hide that the sensor lacks this slot's keys, and after further replacements this slot and those `k`
would lead the new ones. The time at which the seal was stored: no quorum confirmed that clock.

**Tests.** `backlog_is_certified_after_all_successors_start_from_logs_without_key_proofs`,
`legacy_seal_is_a_key_proof_only_once_q_slots_have_this_or_a_later_successor` and `legacy_closed_range_restores_the_key_proof_only_if_it_ends_after_the_start`.

**What remains.** `k + 1` of the `f` oldest members must work and have their logs: all three with the defaults, and too many if `f <= k`.

On real processes, 75 of 99 acked readings were unverified before the fix, and none after it.

**Cost.** One more kind of log record.

**Undone.** Another independent tester (a model instance) forged five verified readings through this fix. Release 0.4.0 had run `recover-cell` on a machine
120 s behind, so the predecessors' last seals were dated after the successors' `since_ms`, and counted as key proofs. A forged verdict is worse than the
loss above, so the bug is open again. A new attempt must take the order of seals and tenures from the seals' signers, not from the operator's clock.
