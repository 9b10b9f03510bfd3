# Four faults that a tester found in the fixes of queued changes and of the history table

- **Found by** a new tester (a model instance), who read those fixes. The first and the last were regressions.

| Symptom | Cause | Fix |
|---|---|---|
| `status` no longer showed an interrupted change, and an unrelated command published it without a word | `status` looked only at the readers' registry, which now leaves out the outbox | `status` lists the outbox, and a command names each earlier change that it publishes |
| A queued rating overrode another machine's later one: 40 for 4 | Only limits and amendments counted as superseded | Ratings and shifts do too |
| A successor kept the former owner if an amendment crossed another machine's `replace-sensor` | The same | An end of service supersedes a queued amendment, and an amendment a queued replacement |
| During one cell's long outage, an upgraded gateway's feed of the other cell stayed incomplete | While any cell's months were uncovered, the table's rebuild advanced only for a new record | It continues while it has a backlog |

- **Not done.** `log` does not list a queued change.
- **Tests.** `tests/known_bugs/operator/queued_change_is_superseded.py` is the tester's case for the first three, and `reader_neither_applies_nor_publishes_a_queued_revocation` checks `status`. The fourth has no test in
  the repository: the tester's script failed before the fix and passed after it, once. No further tester saw these fixes.
