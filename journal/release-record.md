# The independent record of release 0.6.0

A tester who wrote none of the product listed its promises, recorded what clients send and get back while nodes fail, and checked the record.
`tests/field/promises.sh DIRECTORY` repeats all of it.

## The promises, and what checks them

The rules are those of `tests/promises/`. "Recorder" means that the recorder itself reports the violation.

| Source | Promise | Rule |
|---|---|---|
| Brief, README | An acked reading survives crashes, restarts, partitions and two lost disks, and no ack comes without a quorum | `durability`, `quorum` |
| Brief, README | A verified reading has the index, timestamp and values that its sensor gave it; captured nodes upgrade nothing | `authenticity`, `time_bounds`, `invention` |
| Brief, README | Stolen keys change no earlier reading | `forward_security` |
| Brief, README | Verified indices increase, and their timestamps do not decrease | `ordering`, `shape` |
| Brief, README, stolen-sensor | A declaration taints within 5 s (the brief: 60 s), earlier readings stay verified, and `withdraw` restores them | `taint`, `stability`, `soundness`, `freshness` |
| Brief, README, read | Without a quorum a reader says `pending`, never anything wrong, and exit code 0 means that nothing is missing | `quorum`, `one_verdict`, `durability` |
| Brief | A few slow or hostile stations stall no other cell; every reading gets its verdict | `liveness`; the feeds' delays are reported |
| README | A cell declares a cloned sensor, and no other | `missed_alarm`, `false_alarm` |
| README, totals | Ratings and annotations change no raw value, and every output has them | `series` |
| totals | A total is the integral of the verified readings, from the stations, both gateways and exhibits | `total` |
| devices | A retired sensor's earlier readings still verify, and its later ones do not | `deadline`, `stability` |
| read | `query`, the API and a copy of the change feed have the same rows; summaries count them | `agreement`, `summary` |
| run | Killed stations return and catch up; a failed backhaul needs no action | Recorder (`liveness`, `crash`) |
| lost-station | An empty disk refills. A captured member is declared and replaced without a changed verdict or an invalid exhibit | `stability`, recorder (`exhibit`) |
| lost-cell | `replace-region`, `restore` and `migrate` lose no acked reading, and the readings of the outage verify | `durability`, `liveness` |
| exhibit | Both verifiers accept an exhibit, reject it without one row, and agree under later records. It names no station or other sensor | Recorder (`exhibit`, `disclosure`) |
| backup | The archive gets every seal, an exhibit from it has the rows of `query`, and `audit --archive` passes | `agreement`, recorder (`archive`, `audit`) |
| public-log, opposing-party | The log of two gateways only grows, `audit --log` passes, and exhibits pass `--policy` and `--log` | Recorder (`audit`, `exhibit`) |
| Brief | Old readings keep their rows and totals | `aged` |

The record does not cover: the sensor's memory and radio limits, storage growth, tamper inputs, counters of live sensors, keys and tokens, amendments, RFC 3161 tokens,
backups, the dashboard, SensorThings, the verifier page, SQL on the history table, or the loss of unsynced writes, which a killed process keeps.

