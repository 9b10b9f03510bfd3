# Spooled readings for a dead origin were never delivered

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After an outage that outlasted the sensors' buffers, one member stayed dead. Of 2,982 evicted readings, 367 were in no answer and 1,030
beside them stayed `pending`. `replace-station` made that final.

**Cause.** A spooled frame went only to the origin that it names, which alone can check its link tag. The spool kept each block under one origin, and the sensor
had evicted it after the receipt.

**Fix.** When a message of spooled frames times out, the relay offers that origin's frames to the other members in turn (`relay/substitutes.rs`). One that still hears the origin
answers `Misdirected`, and any reply of the origin also ends the substitution. The sensor is unchanged, and spools that exist already drain.

A substitute cannot check the link tag. No verdict depends on that tag, but it keeps forgers out of the ledger, so three rules replace it:

| Rule | Prevents |
|---|---|
| The origin is silent or replaced | Any change in a cell whose first members all serve |
| A block fills a gap, or follows a silent sensor's last reading, and contradicts no binding reading (`ledger/series/orphans.rs`) | Rows in a series that arrives whole |
| The slots store it as a repair from the substitute, one per index and within half of that quota | A forgery that takes an origin's one candidate and so blocks acks, or that incriminates an honest member |

| Rejected | Why |
|---|---|
| Give the receipt only once a block is spooled under `f` origins | A sensor in an outage sends one frame per timeout, so it would skip most samples. It triples the spool, and saves no existing one |
| Store the blocks as the substitute's own, or as the dead origin's | Forgeries would use up the candidates that acks need |
| Authenticate them with the substitute's witness first | Adjacent holes sit in different relays' spools, a successor has no keys for them, and a sensor's last window may never close |

**storage-3b has no complete fix that keeps those readings.** With a window length above 1, take a genuine block whose neighbours are still in other spools. Only the dead origin has the key of its link tag,
and its witnesses cover readings that no member holds. Every live station therefore sees the same as for a forgery, and must store both or neither. Holding it back until its windows are whole
would hide for good a genuine reading beside a lost one, for which the relay gave a receipt. A substitute could check its own witness at a window length of 1, if it is no successor.
That was not built: it would pass the case, and leave the default configuration as it is.

**Tests.** `crates/notary/tests/sealing/custody.rs`, and `crates/sim/tests/regressions/spool-for-dead-origins.toml`.

**Cost.** While a member is dead, and after any replacement, a radio attacker can add uncertified rows in gaps and after a silent sensor's last reading. They never verify and
count in no total. The backhaul has two new messages, `Orphaned` and `Misdirected`; an earlier release ignores them, so the frames stay spooled. No stored format changed.
