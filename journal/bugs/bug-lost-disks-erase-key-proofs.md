# Disks that were lost in turn erased a sensor's key proofs

**Found by** an independent tester (a model instance), as a question about [the rule for successors](bug-sensors-13-unopened-rekey-messages.md).

**Symptom.** In a test of seven successors, each lost `data/` and refilled while a sensor was jammed. Its backlog was acked, and never certified.

**Cause.** A key proof was in the slot's log, and in its own testimony until the next seal. No peer could restore it.

**Fix.** The proofs are in `keys/key-proofs-N`, which is saved before a seal or a checkpoint prunes that testimony. A station that loses its keys is replaced anyway.

**Tests.** `backlog_is_certified_after_all_successors_lose_their_disks_in_turn` and `corrupt_or_truncated_file_gives_no_proof`.

**Cost.** A file of up to 10 bytes for each sensor, which is rewritten at a seal if a sensor has a new proof. It replaces a kind of log record.
