# The documents' contradictions, and the list of open bugs

An independent tester of 0.6.0 (a model instance) listed 32 contradictions among the brief and the documents, 25 known bugs without an entry, and 20 that the manual described instead of a fix.

**The rule.** Where the product falls short of a promise, the promise stays and the bug gets an entry. A document changes only if it is outdated, or misstates a design that another page has right.
`CHANGELOG.md` records what each release claimed, so it was not edited; the entry corrects the claim.

## The product falls short

| Promise | What happens | Entry |
|---|---|---|
| A captured sensor cannot backdate | By up to 7 days, if it had stopped | `stolen-sensor-backdates`, new |
| A key that is stolen later forges no earlier proof | A station's key signs for 180 days | `station-key-signs-for-past`, new |
| Readings verified before a compromise stay verified | Not with over `k` declared stations, or a raised limit | `declared-signers-void-readings`, `raised-delivery-limit` |
| A few hostile stations stall nobody | Reads and the archive lag; 30 stolen sensors slow backlogs | `reads-stall-under-faults`, `archive-lags-under-faults`, and the new `thieves-fill-vouch-quota`. The README's milder "limit" is gone |
| Storage is bounded | The soak has no passing run | `J2` |
| 133 sensors a station at 10 s | Not on LoRa | `lora-cannot-carry-basin`, new |
| Up to `k` notaries cannot stop a cell | One can, with a revoked key | `revoked-key-fills-stations`, which now says so |
| An exhibit has nothing about other sites | It has a moved device's amendments | `moved-device-description`. The other disclosures are fixed |
| A limited token detects no other site | It reads the public log, which is about every sensor number | `token-detects-other-sensors`, new |
| A full disk keeps answering | Not after a restart | `restart-without-free-space` |
| All readers give the same rows | The gateway can lack a thief's row | `replica-lacks-fork` |
| A verdict does not depend on the range | With over `k` declared stations it can | `verdict-depends-on-range`, new |
| `verified` is final, and no answer is wrong | It can be `pending` again after a slow replacement, and `verify --records` can say so | `verified-is-pending-again`, new |
| 72 hours of outage skip no sample | Earlier firmware skips, one run of 5 minutes did, and 72 hours were never drained | `small-radio-skips-samples`, `long-drain`, and the new `short-outage-skips-samples` |
| Fresh readings stay timely in a drain | 78 s on one seed | `late-behind-history-fetch` |
| The readings of an outage verify after a recovery | Not always with five lost | `recent-successors-lost`, `first-reading-with-new-keys` |
| Totals have no limit | Ten years got status 504 | `ten-year-total-times-out`, new |
| A station's memory does not depend on its seals | 16.5 MB grow to 20.4 MB | `year-ten-limits`, which now says so |
| The ack p99 is the window and the round trips | 5.8 s on loopback | `slower-than-release-0-5`, new |
| Two lost disks on top of two captured stations | The data survives, but the refill waits | `captured-members-block-refill`, new |

## A document was wrong

| Document | Correction |
|---|---|
| `SECURITY.md` recommended the verifiers of 0.5.0, whose Python verifier accepts an altered report | The latest release's |
| The README and the guide said that a false history takes the root and authority keys | The root key suffices, as the threat model says |
| The README said that the past cannot be rewritten unnoticed | That holds after the logging delay, as the guide says |
| The README said that a destroyed sensor loses 2 proofs | Up to 5 with firmware 0.3 to 0.5 |
| The README's 99.9998% did not name its reader | It is the feed's. Sweeps saw 99.9993%, and the median of 99.9995% is of other runs |
| The guide promised a taint within 5 s to every reader | The history table takes a minute, which the brief allows. The year-ten benchmark's 10 s is its own limit |
| The alert rules said that only one needs the stations' metrics | `PastnetSpoolSmall` does too |
| The systemd unit said that any failed write stops a station | A full disk does not |
| The table of `exhibit`'s options gave `--site` all rows of a device that has moved | Those while it was at the site, as that page's first section says |
| `outages.md` said that a long silence loses about ten readings | That was fixed before 0.6.0, and its test requires every proof |

## No contradiction

- **A custody receipt is no ack.** The brief's acknowledgement is the ack, which a quorum gives. A receipt is an earlier, weaker answer, and every page says so. The losses that follow receipts have entries.
- **`unverifiable` can become `verified`.** That happens when a timely proof turns up. Neither verdict asserts anything false.
- **10.8 KB of sensor memory** include the stack. The brief limits the state, which is 4,096 bytes.
- **Every member stores every block,** where PAST sends successive blocks to different stations. That is the price of an ack on five disks, and the threat model says so.
- **Old exhibits keep working.** The Rust verifier accepts them. A policy needs evidence that they never had, and the Python verifier cannot check their report, which the specification of the versions states.

## The list

- An entry has a `title` for the README and a `needs`, which replaces the labels in bold. Those had called the default window a "trade-off", and had filed a bug that loses nothing as a loss.
- The order is by category, and then from plain use to faults beyond the budget. That alone put false alarms before wrong totals, so `priority` moves an entry to either end. A rank for each bug would be finer, but every new entry would have to renumber others.
- The category `unconfirmed` has fixes that rest on an inferred cause, and promises without a test. They are not known to be broken, and not known to hold.
- Workarounds that said to reflash a sensor now say to replace it. Most workarounds follow from the cause, and were not run.
- An entry without a test says so, and the README counts them. Most of those need field links at full size, an earlier release or a browser, or were only reasoned from the code.
