# Fast sensors skipped samples after a blackout

- **Found by** `blackout-fills-fast-sensors`: 1 skipped sample on seed 7, and 5 on seed 11.
- **Cause**, from the radio trace. A sample that no run retains could displace only blocks with a receipt, and the queue is evicted from its oldest block. After the blackout the fresh blocks went first,
  and waited 14 s for their receipts. The oldest blocks had none yet, although runs held all their readings.
- **Fix.** Such a sample displaces the same blocks as a retained one: also those that hold no unretained reading and no witness of one.
- **Tests.** `first_receipt_after_a_blackout_lets_a_sample_displace_retained_blocks`, seen to fail, and the scenario, which passes 100 seeds. It has not run on real processes.
- **Cost.** Those readings arrive in their runs after the outage, and not from a spool. Alone, the change stranded heard readings on a small radio, so it needs [the reserve](unheard-large-blocks.md).
