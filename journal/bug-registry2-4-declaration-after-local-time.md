# `declare --at now` silently declared a future time

An independent tester (a model instance) found it: with the stations' clocks 30 minutes ahead, the declaration was 30 minutes late, and the stolen sensor's next readings verified.

- **Cause:** `now` is the cell's time, and the warning about a future time compared only with that.
- **Mitigation, not a fix:** `declare` warns if the time is later than this machine's, and names the time to declare instead. It still declares the cell's time.
- **Why it is open:** stations that are ahead look the same as a machine that is behind, for which `tests/checks/operator-clock.sh` requires the cell's time.
  `key revoke` refuses in this state for the same reason.
- **Test:** `tests/checks/operator-clock.sh` requires the warning.
