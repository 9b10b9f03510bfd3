# What the history table takes as evidence

Testers of 0.6.0 found the table wrong in four ways that had one cause: it believed a clock. This entry has the choices; `bugs/` has the symptoms.

## Which seals the table has

The writer kept only the seals that the checkpoint with the latest as-of time lists. A member with an unconfirmed clock states an early time, so the later checkpoint can lose.

| Option | Why it lost, or won |
|---|---|
| Refuse to store a checkpoint with a lower as-of time | It repairs no existing archive, and two wrong members would stop the archive. Used only for kept certificates and uncertified readings, where a wait costs nothing |
| Rank checkpoints by the `(k + 1)`-th latest as-of time | Still the order of two clocks: after a blackout all members are unconfirmed |
| Use a seal if any checkpoint of its time lists it | Every reader must load every overlapping checkpoint |
| **Use every archived seal**, as an exhibit does | Chosen. Each partition's index names its seals, so a new seal is an input like a new checkpoint, and the audit of a live archive uses the same ones |

A wrong turn: the first version put the seals into the snapshot's `inputs_hash`, and called every seal of an index that the archive lacks missing evidence. A forged table could then stop the
audit's rebuild, which an existing test showed. A seal now counts as missing only if a checkpoint is named after it.

The audit's own check shares none of this. It compares the indices in each seal with those in `facts`, and verifies a seal only if one is absent.

## When a day is complete

| Option | Why it lost, or won |
|---|---|
| Only after the delivery limit | Simple, but every day is incomplete for over a week |
| By the snapshot's `as_of` | It advances while the archive is behind, so it proves nothing about what has arrived |
| Trust the sample period for the end of a day | Nothing enforces it |
| **Chains of consecutive indices; outside them, the delivery limit at the cell's closed time** | Chosen. The last closed day waits for the first reading of the next |

The closed time is rounded down to a day, so a sensor with an open range is derived again at most daily, and a later limit record changes no stored flag. The gateway compares rollups with its
replica anyway, so it keeps the weaker flag, now `is_closed` in `state`, and loses no rollup.

## How an upgrade repairs a table

`RULES_VERSION` is in the manifest's key and in each snapshot's header. A new release finds no manifest, builds the table from the seals, and forces a snapshot with a Delta checkpoint and the columns.
Changing only the key, as a comment advised, would not have been enough: a writer commits nothing while the latest snapshot has the same records and checkpoints.

Marking the old partitions as distrusted would have kept old time in the table meanwhile. It lost because that path has no deadline and saves no progress, and it forbids any change of a stored type.
The cost is a full build, during which old time comes from the stations. It was not measured at the basin's size.
