# A queued cell blocked a replacement in another

**Found by** an independent tester (a model instance).

**Symptom.** While a new cell waited for its hosts, `replace-station` revoked a station and then failed on every run.

**Cause.** A command failed for any queued change that affects its cell, and awaited the attestations of every cell.

**Fix.** A command fails only for its own changes and the attestations that they need, and a replacement also for earlier changes of its cell's members.
It still tries the others, and warns. `publish` fails for all.

**Tests.** `queued_cell_does_not_block_a_replacement`.

**Cost.** None.
