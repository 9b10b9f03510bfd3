# A replaced station went on giving custody receipts

**Found by** an independent tester of 0.6.0 (a model instance).

**Symptom.** A sensor that heard only that station evicted 433 of 755 readings for receipts, and they never got a row.

**Cause.** No station accepts a revoked one, so nobody told it. Its relay took that for an outage, and did not check its own revocation either.

**Fix.** A relay that is out of service spools nothing. `replace-station` and `retire --station` send the station that record, and the gateway repeats a revocation until the station has stored it.

**Tests.** `revoked_relay_gives_no_receipts`, and `tests/known_bugs/stations/revoked_station_gives_receipts.py`.

**Cost.** The commands wait up to 10 s for a station that does not answer.

**What remains.** A station that neither the command nor a gateway reaches gets the same bytes as one in an outage, where receipts are promised. The gateway does not repeat a relay's end of service.
