# tools3-9b: `restore` published a discarded replacement before its repetition

- **Found by** an independent tester (a model instance), as the remainder of [tools3-9](bug-tools3-9-discarded-replacement-returned.md).
- **Symptom.** The successor, whose keys were erased, got the slot and displaced a relay that had its id.
- **Cause.** An archived replacement was left out only once another station held its slot.
- **Fix.** `restore` and the gateway also leave it out if another station has the successor's id. They write only to a cell with a quorum, and that
  quorum would hold an acknowledged replacement.
- **Unchanged.** `recover-cell` has no quorum to ask, and still takes such a replacement from the archive. Omitting a real one would void its successor's
  signatures and leave the sensors a key epoch ahead.
- **Test.** `archived_replacement_is_left_out_if_a_quorum_has_given_its_id_to_a_relay`.
- **Cost.** None.
