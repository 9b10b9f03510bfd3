# A spool for three days

## The problem

A relay's spool held 500,000 frames, each with an entry in memory. At the brief's load the first one was full after 108 minutes, and an outage of six hours skipped 13% of the samples. Three days need
20 million frames at the busiest relay, so 100 MB allow 5 bytes a frame. The spool also stored each block once, and so gave receipts for [frames that it had not stored](bugs/bug-copy9-2-corrupt-frame-displaces-intact.md).

## The layout

| Option | Why it was or was not taken |
|---|---|
| A file for each sensor | A sync for each receipt instead of one for all, and junk chooses the number of files |
| Runs sorted by sensor, merged in the drain | Every frame is written twice, a flush blocks the event loop, and no file is free before the drain's end |
| One log, with a cursor for each cell | A cell that stays down keeps every file, and the other cells' garbage in them |
| A log for each cell, of which only the oldest 524,288 frames are indexed. Chosen | One write for each frame, space comes back every 8 MiB, and the records are those of the old spool |

We first meant to deliver each sensor's whole backlog together, for long leaves. That fails on holes. A relay misses some frames that another has taken, and each hole leaves about three readings without a
certificate until the other relay reaches that sensor, half a drain later. With a loss of 5% that would be over a million holes, and the ledger has room for about 130,000. So frames leave in groups of at most
512 for each sensor. A relay that lags finds much of its group certified, and skips that.

A deferred frame used to follow all untried ones. In a drain of twelve hours that is another long hole, so it now follows its group.

## Storing every frame

Without the comparison of blocks, a sensor's retransmissions are stored too, and would be saved again. They are therefore delivered after the next group, when most are certified.

| What counts as a repetition | Backlog of `backhaul-outage-45m`, with a limit of 600 s |
|---|---|
| The same first index, and no more bytes | 694 s. After the outage a sensor repeats its buffer in long frames, which all counted as new |
| The same first index. Chosen | Within the limit, on two seeds |

## Shares

A relay does not know how many sensors it will hear, and cannot tell junk from frames.

| Option | Why it was or was not taken |
|---|---|
| Equal shares for the sensors heard | 100,000 junk frames with different numbers shrink every share to nothing |
| A sensor may hold a sixteenth of the free space | Needs no count, and serves uneven rates. But one junk number takes 6% from the others |
| The same, without counting the largest holder. Chosen | One junk number takes a reserve that nobody else could use |

Deployed firmware evicts its oldest block once that has a receipt, and takes one sample for it. So the relay's rate of receipts is the sensor's rate of samples, and rationing them thins it. In
`outage-full-spools` the longest gap is 8 minutes; without receipts the samples would stop for the rest of the outage.

`status` first reported a problem below 72 hours. A `replay` or a benchmark would have raised it on any disk, so it only shows the figure.

## Holes that stay open

While a relay is away, the holes that only it can fill stay open, and their neighbours use the quotas for candidates and for open vouches. At those limits a notary refused the very blocks that would
fill the holes, and fresh ones too. Raising the limits does not help: a hole keeps about 13 rows, and three days can have 340,000 holes. An origin therefore defers spooled frames that advance the backlog of a
sensor with holes, and always takes those that fill one. A relay postpones such a sensor after a deferred probe, so that the others pass. A member asks its own notary instead, which costs no message.

The first rule halted a sensor with 64 stranded rows once two thirds of a quota were used. We had assumed that skipping keeps the relays together. The first drain of 24 million readings on real processes
showed otherwise: a relay that hears few sensors runs hours ahead, and each sensor took a whole group before its holes counted. That made 950 times 200 open vouches, which is the limit. Groups are now half as long, sensors
with holes halt at half of a quota, and all halt at three quarters.

A restart in that state then stopped the cell for good. Each slot had spent its 196,608 vouches on other readings, so no reading reached five, and no certificate freed a vouch. In four minutes one slot
certified 458 readings and held 424,000 without a certificate. The limit protects the peers' quota for readings with at most `k` signers, so a notary at the limit now still vouches for a window that `k + 1` slots have attested.

The cost is that those frames wait for the other relay. If it never returns, they wait until the holes expire, which is after the delivery limit.

## The drain's roofline

Seven narrow links carry 13.4 MB a minute, and fresh readings take 2.7 MB of that. Three days are 24.6 million readings.

| Bytes a reading | Drain | Share of the outage |
|---|---|---|
| 310, as measured on release 0.5.0 | 11.9 h | 17% |
| 263, the [floor of the present messages](backlog.md) | 10.1 h | 14% |
| 152: seven hops of a block's 21.7 bytes, with free testimony, reads and headers | 5.8 h | 8% |
| 100 | 3.8 h | 5% |

8% is out of reach while every slot gets every witness. [Stretches](stretches.md) changed that, and replaced most of the waiting at holes.
