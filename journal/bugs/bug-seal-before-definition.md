# A member omitted the readings of a seal that preceded their sensor's definition

- **Found by** the check of a season, whose generator wrote the ledgers before the successors were published.
- **Cause.** The ledger had a series only for the sensors in the registry, and ignored every other leaf of a seal. It never read the seal again. Up to 0.5.0 that left the
  indices open. Since 0.6.0 a read also skips the seals outside a sensor's closed ranges, so the member omitted the readings.
- **A running member can get there.** A seal needs only its signatures, and records travel apart from seals. On production nodes the first three paths showed the omission, and the last a stale disk:

  | Path | When the definition is absent |
  |---|---|
  | `restore`, or the archiver's return of a seal | The member has not yet got the record |
  | A peer's announcement, or a pass over the segments | The same. A member waits for a peer's records only once after its start |
  | A refill | The definition is void, and a number before it is unused. The registry's table then ends before the sensor |
  | A restart | The same. The replay also took the sensor's rows for lost data, and marked the disk stale |

  One such member counted as one of the `k` faulty ones. The last two paths affect every member alike.
- **Fix.** A sensor has a series once the registry, a stored seal or the slot's own log names it. Without a definition the series keeps the edge rows of the longest window,
  and the notary is reopened if the definition then has another window length. The first start on a disk of an earlier release applies the leaves that lie outside their sensors' closed spans.

  | Option | Result |
  |---|---|
  | Refuse a seal until its sensors are defined | Rejected: a void definition may never return, and the seal has other sensors' readings |
  | List the skipped seals, and apply them when the registry grows | Rejected: a second durable state, which a void definition makes unbounded, and which misses the replay |
  | Log the number of series | Rejected: one void record with a high number would enlarge every ledger for good |
  | Derive the series from what the disk holds | Chosen. It changes no format. `k + 1` signers of a seal include one that knew the number, which bounds the table |
- **Test.** `crates/notary/tests/sealing/undefined_sensors.rs`. All five failed before.
- **Cost.** That first start decodes one group of each seal, and the groups of the sensors that did not span it.
