# A replacement with a fast clock left a dead slot

Found by an independent tester (a model instance).

**How it showed.** With the operator's clock a day ahead, the successor's tenure began a day later, and the cell tolerated one failure
fewer.

**Cause.** Nothing compared the signer's clock with the stations'.

**Fix.** `Session::start_change` calls `Client::check_clock`, so every command that signs refuses before its first irreversible step. The
clock passes if the median of `q` members of some cell agrees within the tolerance and the round trip. Without such a cell, the median of
all that answer decides. `declare` never refuses, and takes `now` from its cell.

`add --offline` asks no station, so `publish` signs a sensor again that is dated in the future.
 A tenure that was already signed with a future date lasts until that date.

**Test.** `tests/checks/operator-clock.sh`.

**Cost.** One status request to every member per signed change. An operator's clock must be right within the clock tolerance.
