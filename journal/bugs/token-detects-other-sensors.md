# A limited token can detect other owners' sensors in the public log

- **Found by** a comparison of the threat model with the guide (a model instance).
- **Cause.** The gateway serves the whole log to every token, and its entries have sensor numbers and the kinds of records.
- **Not fixed.** A recipient needs the log to check that an exhibit omits no record about its devices. A Merkle log proves no absence, so the recipient must see of each entry that it is about other sensors.
  A filtered log would let the gateway omit a declaration, and refusing the log would end that check. A fix needs blinded sensor numbers, which is a new log format, and leaves the existing entries.
- **Test.** `log/token_detects_other_sensors.py` is the expected failure.
