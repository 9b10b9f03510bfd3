# No member's word deletes a spooled frame

## The problem

A relay deleted a spooled frame when its origin reported it as saved or invalid. Only the origin can check a link tag, so a captured one could discard any frame that no stretch
had carried. `outage-beside-corrupting-members` left 5 to 7 of 4,800 readings `pending` on three seeds in five. An earlier rule kept a frame while the relay's own notary lacked its
witnesses. It missed a row with corrupt witnesses, and every relay outside the cell.

## Options

| Option | Why it was or was not taken |
|---|---|
| Keep each frame until its certificates exist | Forgeries, and the frames beside a hole, would stay for good and fill the sensor's share |
| The origin shows the shares of `q` slots | A relay has no key to check them, and signatures would cost each slot one for every message |
| Send each frame to all members | Doubles the bytes of a whole frame's save, and several members would save it at once |
| **Ask the other members in turn, until `k + 1` have confirmed** | Two more hops of a compressed frame, and none for a member's relay that has the certificate. One of them is honest |

An honest member confirms without a save only if an origin has supplied it the whole block, because it passes on only such rows in repairs. Otherwise it saves the block as a substitute.
Slots take `k + 1` such blocks for an index from one member, as they do repairs. With a limit of one, a corrupt copy that the member had passed on earlier would have kept the intact one out.

**The cost.** A frame that an honest origin rejects now reaches a substitute too, so a forgery in a spool can become a `pending` row in a gap. That used to need a dead origin. While a cell
drains, every undelivered index is a gap, so a substitute then takes only blocks that other rows wait for. A stretch also no longer skips an index that has a forged row.

## Frames that stayed for good

Random seed 99 once left one frame in a spool, which held up a replacement. It no longer fails on the code before this change, so it was not traced. Reading found two ways, and a test shows the second:

- The slots refuse the origin's block, so the origin never answers. The first substitute answers `Misdirected`, which restores the origin, and no other member is ever asked.
- Every member has already passed on another reading for the index.

After four failures a frame now goes to all members in turn. If a quorum has confirmed or contested it, it stays on disk but no longer counts. Deleting it would let a captured
origin plant forgeries at every member, and so delete the genuine frame.

## Skipped samples

| Scenario | Cause | Fix | Skipped, or the longest gap |
|---|---|---|---|
| `outage-during-drain` | The runs were still full, so the queue was the only slack. The relay gave its first receipt 15 s after the next request, 23 s after the cell's last answer | For ten minutes after an outage, 5 s of silence suffice, and the relay then spools all unanswered frames | 8 before; 0 on five seeds |
| `outage-beside-injector` | Three forged negative acks within 40 ms ended the sensor's recent ack, and 15 acked requests had used up its recent receipt. It then took no sample that its full runs could not retain | While runs await their acks, an ack renews a recent receipt | 1 or 2 on four seeds in five; 0 on all five |
| `outage-full-spools` | Firmware 0.5.0 needs two receipts for a sample whose block is larger than the evicted one. All three relays had filled together, so their receipts were for the same frame, one in 320 s | A sensor that shows no new index gets a second receipt after a quarter of the interval | 640 s before; 360 to 380 s on three seeds |
| `outage-after-relay-restart` | A restart 19 s before the end of an outage made it look too short to count, so the next one had the timeout of 15 s | A relay that starts with spooled frames uses 5 s for ten minutes | 27 before; 0 on four seeds and 1 on the fifth. `third-outage-within-seconds` still skipped up to 3, instead of 36, for [another cause](bugs/bug-third-outage-within-seconds.md) |
| `outage-beside-false-answers` | Any member's answer ended the cell's silence. A captured one answered every spooled frame, and so stopped the receipts | A relay also spools once `k + 1` origins are silent, until `k + 1` members answer | 189 before; 0 on five seeds |

**Wrong guess.** Split blocks and shedding were suspected of the 640 s. They only changed which blocks met.

**Full disks.** With all seven disks under 64 MiB for eight minutes, eight sensors at 1 s skipped 3,203 samples: the cell has no quorum, and no relay may spool. With three full disks, and so also without a quorum,
they skipped none. The spool could take a part of those 64 MiB, but that is under an hour at the full load, and the members need it for their last seal. It was left, and the manual states it.

## The checker

It excused every evicted reading of a cell with a captured member, unless all stations heard the same frames. A captured member now excuses nothing. Beside a captured relay, a reading is excused only if no
honest station that stays up has heard it. Firmware up to 0.5.0, fragments and a radio that corrupts frames keep the wider excuse for their relays.

## Long outages on this code

Each ran once in the simulator.

| Outage of one cell | Result |
|---|---|
| Three of seven stations off for an hour, with 933 sensors | All 419,712 readings verified, and no sample was skipped |
| Three members on narrow links disconnected for two hours, with 950 sensors | All 911,693 verified, with the backlog within 30 minutes. Fresh readings were timely only after 322 s instead of 120, which is a known issue. About 1,600 were certified in time and seen late |
