# A long drain nearly stopped, because slots dropped its queries

- **Found** by `benchmarks/outage.py` at full size. After an hour the spools lost about 100 frames a second, with idle processors. [The run](../long-outage-drain.md) has the figures.
- **Cause:** a slot dropped the coverage queries beyond a relay's work budget of one second, and cut a costly message short. The relay then waited for its timeout of 15 s.
- **Fix:** the slot queues those messages, and continues them in the following seconds.
- **Cost:** up to 96 messages in memory for each relay, with 64 KiB of queries besides the last message. No format changes.
- **Test:** `queries_beyond_the_work_budget_of_one_second_get_whole_answers_later`.
- **Failed attempt:** querying while the slots are busy. They were not.
