# Overload

**Load.** `bench --stations 7 --rate 400000 --duration 15s --seal-interval 5s`: 40,000 sensors in one cell, which is 42 times a planned
cell's size, at two to five times its capacity. Acks nearly stopped, and the cell did not recover within minutes. The runs below are
single ones, on a shared 32-core machine or on 8-core VMs whose speeds differ by up to 1.5 times. Polling each station's `/report`
every few seconds, beside a call graph, found more than profiles alone had.

| Step | Largest cost afterwards | Result |
|---|---|---|
| An origin keeps 1 MiB unanswered, not 8, and 64 KiB while a batch is 700 ms old | Segment lookups, 65%: each retransmission of a sealed reading parsed every overlapping header | Collapse |
| A lookup budget divided by the cell's size | BLAKE3, 29%: each window behind the sensor's cursor sought its keys from the seed | Collapse: 0 to 200 frames acked per second |
| A cursor before each hole; headers cached for a second, with a budget in decoded bytes | Excerpts, 26%: a seal's signer that lacked a certificate made the proposer build trees of 40,000 leaves, for seconds at a time | Collapse |
| Testimony of at most 2,048 leaves, with the changes in `notary-speed.md` | Checkpoints, 25% | On the faster VM all 5.4 million readings verified, at 150,000/s |
| Rarer checkpoints | Flat | On the slower VM 78,000/s, too slow for the benchmark's 60 s drain |
| After congestion the limit grows only with batches answered within 100 ms | Flat | On the slower VM 110,000/s; its closed loop with these sensors reaches 82,000/s |

**Wrong guess.** Each profile showed one dominant function, and I took each for the cause. They were stages of one loop: a long stall
puts the notaries out of step, testimony then fails to rebuild and is fetched whole, seals lack certificates, and that work lengthens the
next stall. The limit that returned to 1 MiB after one answered batch refilled the queues each time.

**What remains.** A seal of 40,000 leaves still stalls a station for about half a second. Frames are dropped without regard to their
sensor, so a quiet sensor's ack waits for its retransmission. On a backhaul with a round trip above 100 ms the limit stays at 64 KiB
until a restart, which is 50 times the real load at a round trip of 1 s.
