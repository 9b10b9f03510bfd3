# `declare --at now` silently declared a future time

An independent tester (a model instance) found it: with the stations' clocks 30 minutes ahead, the declaration was 30 minutes late, and the stolen sensor's next readings verified.

- **Cause:** `now` was the cell's time, and the warning about a future time compared only with that.
- **Fix:** stations that are ahead look the same as a machine that is behind, so `now` is the earlier of the two times. A warning alone left the readings verified.
- **Test:** `tests/checks/operator-clock.sh`, which required the cell's time and now requires the earlier one.
- **Cost:** a machine that is behind declares too early, with a warning. `withdraw` corrects that.
- **Unchanged:** `key revoke` refuses while a quorum contradicts the machine's clock.
