# Cumulative acks, gap reports and repetition

An ack per reading needed 102% of a LoRa transmitter for 133 sensors at 10 s, and 53 radio bytes per reading.

## What an ack covers

| Option | Result |
|---|---|
| Ack "up to index i" | Also acks a forged or forked block. Not built |
| A digest recomputed from the ledger | Packing drops the witnesses after 80 s and sealing drops the rows; a range lasts 270 s. Not built |
| One running digest per origin, with the sensor keeping one origin per range | Constant memory, but it ends the rotation over origins and the cell's common batches. Not built |
| The XOR of block digests | Unkeyed and linear, so 27 chosen blocks can cancel. Not built |
| A hash chain, checked against a cache of block digests | Built. 24 bytes per cached block, about 1 KB per sensor |

The request carries 4 bytes of the digest so that a notary can pick among candidates, and the shares bind all 16. With junk from two
origins at every index there are 3^26 combinations. Junk comes by source, though, so the notary tries to do without each subset of the
four sources that conflict most: 16 tries.

The cache is not rebuilt after a restart. A restarted notary has missed blocks anyway, and the others give the quorum.

## Noticing a gap

Looking for holes alone fails against a captured origin that drops a frame and stores junk at its index: nothing is missing until the
request, up to 270 s later. Each streamed frame therefore has one byte with the count of earlier unacked blocks and 5 bits of a MAC
over them. That byte is why a reading costs 31.4 bytes and not 30.4, against a target of 31. The origin checks it against the ledger and not
the cache, because junk in a frame that asks for an ack never enters the cache.

A report names only the first missing index, and the sensor retransmits from there as a request. That needs no bitmap and reuses the
timeouts, at the price of a second downlink per loss.

## Yield at 10% loss

A reading needs the frame of up to 30 s later, or 40 s with two dead slots, so a report has one or two chances before 60 s.

| Option | Estimate | Why not |
|---|---|---|
| Gap reports alone | 96 to 99%, and 0.24 downlinks per reading | Misses the floor of 99.9% |
| Parity over a window | 15 to 19 bytes per frame | The origin would rebuild a block that has no link tag |
| The previous block in each frame | 15 bytes per frame | Seven hops of backhaul for each copy, and the second chance comes 10 s later |
| The same frame twice while losses last | Built | |

Measured on 100,000 readings against a mock cell (`losses_are_repaired_in_time_with_few_downlinks`): 2 were later than 55 s, and 54 with two dead
slots, at 0.058 downlinks, 1.97 uplinks and 62 bytes per reading. The copies cost no backhaul, since a relay drops them. On the simulated cell
with 200 sensors for 30 minutes, 99.994% verified within 60 s, and 99.88% with two of seven stations dead.

One loss starts 64 repetitions and a second soon after it 223. A fixed 255 would keep a link with 0.5% loss repeating most of the time.

## Which sensors stream

Only those with periods of 5 to 10 s. A slower sensor would learn of a gap after its 60 s are over. A faster one would be told of gaps
that are still in another origin's batch. 27 blocks is the most that leaves room for a 20-minute jam and a thinned night.

## Dead origins

Only the origin can check a link tag, so a relay that chose another origin would let anyone on the radio use up an honest origin's quota.
Instead the relay reports the frame itself as a gap, and the sensor picks another origin and avoids slots that its acks lack. An origin's
own share is always among the first, so it is left out of that bitmap; with it, a slow origin kept itself in use.

## LoRa under overload

With stations limited to 1% and 400 five-minute sensors audible at each, the first version collapsed: 87% within two periods, and 2,153
readings undelivered. A station without airtime made requests fail, the sensor retransmitted its range as three requests, and each needed an
ack. Now a LoRa sensor assumes that its blocks arrived and asks again with its next sample, so an ack covers more the scarcer acks are,
and a newer ack replaces a queued one: 99.56%, none lost. The two changes were measured together. With the second window's 10% band every
frame can be acked, which gives 100%.

## Real processes against the simulator

Over 30 minutes, in which starting and closing weigh more than in the simulated runs, real processes gave 1.022 uplinks, 0.060 downlinks and
40.1 bytes per reading without radio loss. With 10% loss and two dead stations they gave 2.01, 0.126 and 80.
