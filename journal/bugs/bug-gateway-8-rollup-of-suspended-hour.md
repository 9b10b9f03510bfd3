# gateway-8: summaries missed the readings that filled a suspended hole

**Found by** an independent tester (a model instance).

**How it showed.** An hour had count 8 and max 1 instead of 12 and 900, with status 200.

**Cause.** A suspended range was stored like a closed one, so its hour got a rollup, which was served until the late readings were stored.

**Fix.** The runs of a suspended range are provisional and give no rollup. No rollup is used for a range that awaits storing.

**Test.** `a_suspended_hour_has_no_rollup` in `crates/gateway/src/replica/history.rs`.

**Cost.** The replica's format is version 3, so an existing replica is rebuilt.
