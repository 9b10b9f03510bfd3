# Readings that were buffered during the upgrade never verified

**Found by** an independent tester (a model instance).

**Symptom.** Release 0.4.0 replaced five members, and sealed every reading. The sensors buffered during the upgrade. Those readings were acked, and never verified.

**Cause.** The [fix for unopened rekey messages](bug-sensors-13-unopened-rekey-messages.md) restored a successor's key proof from its own testimony, which a
checkpoint drops after the seal. The five successors then waited for `k + 1` slots, and only two were original.

**First attempt, undone.** It took any sealed timestamp after the successors' `since_ms` as a proof. Another independent tester (a model instance) forged five verified
readings: `recover-cell` had run on a machine 120 s behind, so the predecessors' last seals were dated after that time.

**Fix.** A successor without a [file of key proofs](bug-lost-disks-erase-key-proofs.md) reads the seals of the last 256 intervals once. For each sensor it notes which
successors, from itself on, signed a seal with a reading in their own and all earlier ones' tenures.

- An honest signer knew those tenures, and checked a certificate that has no predecessor's testimony. That holds whatever clock dated the records.
- The signers after the latest honest one are captured. If their slots and the tenures up to that signer are `q` slots, the certificate has an honest successor from this one on.
  The successor requires that of each signer that may be the latest honest one.
- Messages open in order, so this slot's message had been opened. The proof's time is one by which the seals existed: the end of their signatures' key period, or when the last seal was stored.
  A thief who made that witness had the sensor by then, so it cannot rewrite an earlier time.

One seal does not suffice, because it holds only `q + 1` signatures, and may always lack one of the two newest members.

**Tests.** `backlog_is_certified_after_all_successors_start_without_key_proof_files` and `seals_are_a_key_proof_only_if_every_possible_honest_signer_knew_enough_successions`.

**What remains.** Only successors with `q - 1` later ones get such a proof, so `k + 1` of the `f` oldest members must work. Readings until `clock_tolerance` after the proof's time stay `pending`, which matters only if the
sensor's first such seals are from the hour of the upgrade.

**Cost.** The first start of a successor reads each sensor's leaves in those seals until it has a proof.
