# A successor inherits its slot's secret

## Problem

A witness is made for one holder of a slot. After three members burned, 0 of 2,574 readings of the outage verified, although they arrived with all seven witnesses.
A sensor that missed three replacements lost the proof of 61 of 239. No running station had the keys to check them.

## Options

| Option | Result |
|---|---|
| Certificates from `k + 1` witnesses, which the others countersign | Rejected on paper. Two captured members would need one chance match, at 2^-28 instead of 2^-90, and it does nothing with fewer than three survivors |
| The authority checks the witnesses, and the root key signs the readings | Rejected on paper. It needs the offline keys for every late frame, and adds a second kind of proof |
| The successor gets the predecessor's secret, without further rules | Unsafe. The model breaks it in each way of the next table |
| The same, with those rules | Chosen. It reaches every released firmware, and a certificate still needs `q` valid witnesses |

## What the model showed

`InheritanceModel` follows one index with found disks, captures, missed rekey messages, replacements before and after the reading, later declarations and a seal. It ran before
the notary changed. For `f = 2` and `k = 1` every property holds in 11,494,379 states: 706,302 for a genuine reading, 10,697,721 for a forger, 9,970 for a backdating
thief and 80,385 for a forking one. The default cell of seven was not explored. Each rule has a test that removes it:

| Without this rule | The model finds |
|---|---|
| The secret counts only in the record's range of timestamps | Disks of different years forge a reading |
| The successor waits until the inheriting slots would complete the certificate | One found disk makes an honest successor vouch for a forgery, which blocks its slot for that sensor |
| An inherited secret that came by radio needs a key proof of its own | A thief that opens the predecessors' messages backdates |
| Delayed testimony restores no key proof after a restart | The same, with the successors' messages |
| The predecessor's vouches bind the successor | Two certificates for one index, and `verified` becomes `conflict` |
| A declaration distrusts the successor's testimony, and its signature of a seal | A forgery stays verified after every captured station is declared |
| The vouch states a delayed time, and the exemption of prompt times ends with `k + 1` declared holders | The same |
| Prompt times are exempt | Declaring the burned stations voids a week of readings that had the successors' own keys |

## Telling which testimony used the secret

A declaration must distrust that testimony also after the seal, which keeps only readings and times.

| Option | Result |
|---|---|
| Distrust the successor in the whole range | The starting design. With five lost and declared members, the cell would verify nothing for a week |
| New kinds of testimony and of seal | Not built. Every row, segment, message and proposal would need the distinction |
| End the range at the declaration | Not built. A queued declaration has an old date, and the readings before it are still lost |
| The vouch waits, and states a time of at least 12 testimony intervals after the reading | Chosen. A later receive time is always safe, and a seal keeps it. The wait also lets six members certify a reading first, so one replacement rarely uses the secret |

The price is that a backlog with the successor's own keys is distrusted too. That takes more than `k` declared stations to change a verdict.

## Wrong guesses

- That an inherited secret needs no key proof. That holds only for a cell's first members. A later member's proofs burn with it, so the successor derives them from seals. Those prove
  the `f` oldest slots, and the others follow by the rule of `k + 1`.
- That seals of the first week prove a key. They can now rest on the earlier secret, so only seals beyond the range count.
- That only whole windows need checking. A recovery rekeys several slots within one window, and firmware 0.5.0 leaves out tags in between. The successor tries each such split.
- That 5 of 360 readings were still lost after three members. The checker exempts readings near a recovery, and had ended the run before their certificates.

## Measured

In the simulator, with 20 sensors of releases 0.2.0, 0.5.0 and the present one, an outage of 2 minutes, and 12 seeds for each row:

| Lost members | Readings that never verify, of 480 in each run |
|---|---|
| 3 | 0 |
| 4 | 0 |
| 5 | 15 to 19. In the run that was traced, each was taken after its sensor's rekeying |

On real processes, with the `fleet` of release 0.5.0, 12 sensors at 2 s and an outage of 35 s, once each on a loaded machine:

| Lost members | Verified readings of the outage | Of the whole run |
|---|---|---|
| 3 | 209 of 209 | 660 of 660 |
| 5 | 211 of 211 | 626 of 660 |

## What stays

- **Five disks forge,** since [a later rule](bugs/retired-disks-forge-readings.md) only if they are falsely recorded as erased. The stations that left a cell within two delivery limits are a quorum for the overlap of their ranges, at indices that the sensor has not used. Before, a retired disk was harmless.
  Any design that verifies an outage of all seven must accept this, because those secrets are all that tells the sensor from a forger. The same attacker can set the clock of a sensor that missed the replacements.
- **With five or more successors, three found disks can block sensors.** Each makes its successor vouch for a forged index. Declaring the predecessors and replacing their successors ends that.
- **The first reading after five rekey messages** precedes every key proof, and [a thief could have made it](bugs/bug-stations2-4-idle-sensor.md). Firmware after 0.5.0 gives the proof first.
  For released firmware the stations could send two messages at a time, if successors also acked with inherited link keys. That was not built.
- **A reading between the third rekey message and the next ack** lacks three tags, which the sensor [withholds until its time is proved](bugs/bug-sensors-16-retired-keys-set-the-clock.md). That hit 2 of 24 sensors that missed
  seven replacements. Pausing would turn the lost proof into a lost sample. [Pacing](paced-rekeying.md) has since closed it for up to four members.
- **Five successors that are lost within a delivery limit and an hour of their own start** leave no seal that proves a key, so their outage does not verify.
- **A seal by the successor of a station that was declared first** is not reached by later declarations. That is as before, and the model excludes it.
