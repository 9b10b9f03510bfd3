# The sensor's state, frames and clock

## 30 bytes a frame, 180 readings in 4,096 bytes

A relay can spool a frame for hours, so fields cannot be deltas against receiver state. With varints a
frame is 34 bytes, given two savings: a single value has no channel count and its scale shares a byte
with the clock class, and a first transmission is unique through its index, so only retransmissions
carry the attempt counter.

The last 5 bytes come from making the grid's phase a function of the sensor number. A timestamp is
then a 28-bit tick, and load is still spread over the period. With sensor, key epoch and index it
packs into 10 bytes, and the payload length follows from the datagram's. A sample period that is not
a multiple of 5 s gets the 34-byte form.

Keys and accumulators take 1,064 bytes and everything else about 430, which leaves 2,600. A header
byte in front of each buffered payload would give 171 readings. Storing the payload's first byte only
when it changes gives 183. Chains with radix 16 would cut a notary's first seek from about 400 hashes
to 60, but double the key state and leave room for 120 readings; the seek runs in vector lanes
instead.

## When time keys are erased

Erasing up to the next scheduled sample right after each sample needs one state write per reading.
But then the key of the present period is gone, so a shutdown's closing blocks, a burst or a replay
must wait for that sample's period, up to 15 minutes for a slow sensor. Erasing at the end of each
period needs no waiting, at two writes and wake-ups per reading. Hosts use the second and the
firmware the first (`erases_keys_ahead`); a test counts about 200 against 100 writes for 100
readings.

The state's checksum was BLAKE3 at first. That would have been about 20 of 48 compressions per
reading on the Cortex-M0, and a 1.9 KB hasher on the stack when streaming to flash. It only has to
detect torn writes, so it is now CRC-32C, and QEMU counts 28.

## Storing 40,000 states

Two copies per sensor, rewritten in place, would be 16,000 random page writes a second (64 MB/s) on
the disk that the stations fsync to. This was rejected on that estimate, not built. `fleet` appends
the 1.1 KB states to a log with one fsync per 10 ms, about 9 MB/s, and deletes old files so that old
keys go too. A single `sensor` process keeps the two copies.

A `sensor` process had 4.2 MB of private memory in a deployment of 10,000, of which 3.5 MB was heap,
mostly the freed registry. One `malloc_trim` brought it to 1.07 MB. Of the rest 0.6 MB is the
executable's relocated data.

The later change to mimalloc made `malloc_trim` a call without effect, and nobody measured again: the process had 7.4 MB.
`mi_collect` alone gained 0.1 MB, because mimalloc releases only whole huge pages while it allows them. With that option
off it has 2.7 to 3.0 MB.

## Acks collected in advance

The first clock took both bounds from every valid ack, on the reasoning that a frame never repeats.
A review showed that unique is not enough: an empty frame was predictable from its counter, and only
the origin checks the link tag. A single captured origin could have the cell save future frames,
keep the shares, and answer a sensor's synchronization days later with the old time. The following
readings verified, backdated, with a clock error of 4 s. Retransmissions, and blocks whose only
witness belongs to the captured slot, were predictable too.

Now only the ack of a challenge, a 56-bit PRF value under the one key that no station has, bounds the
clock from above. A challenge in every frame would cost 8 bytes; one every 10 minutes costs 0.13 and
lets the upper bound drift by 60 ms.

## Retransmission

With 10% loss each way and two dead or corrupt slots, a sensor sends 1.25 frames per reading, against
1.23 from the loss alone. Dead slots cost almost nothing because a slot missing from the last three
acks is not chosen as origin. The first three timeouts do not back off, since they are usually random
loss.

## No real-time clock

`fleet` set each sensor's clock from the machine's, with an error of 2 s. A clock that had lost an hour gave verified timestamps an hour
wrong, and one a year ahead erased a year of time keys. Keeping the real-time clock as a hint for `clock_unknown` readings would still
need the key of that time. So it is not read at all, and the price is that a sensor that restarts during a jam takes unverifiable readings
until the jam ends. Two more paths advanced keys without a proof: a new state began at the machine's time, and with `erases_keys_ahead` a
reset restarted the clock at the next sample, which gained a period with every reset.

## A night in 183 blocks

27 unacked blocks and a 20-minute jam take 147, and 14 hours at 30 minutes another 28. Reporting the skipped count in each thinned block
would add 4 bytes to 14, for an estimated gap of 33 minutes, so the first block at the full rate reports it. The longest gaps in a 14-hour jam
(`a_14_hour_outage_is_covered_without_a_long_gap`) are 30 minutes at 1 s, 10 s and 15 minutes, 38 at 1 minute, and 44 at 10 s on a 51-byte
radio, whose reassembly buffer takes 10 blocks. A jam of 25 to 30 minutes now loses samples that it did not before.

## One store for simulated sensors

The two-copy file of a single sensor is gone. Giving it to every sensor was rejected above for its 64 MB/s, and the stations' log cannot erase one sensor's
records in place. A commit with torn sectors must be told from damage, hence the committed length in the header. The crash
test, which fails every disk call in turn, then found that this header can be torn itself; in that case every record must be intact.

## Flash

Ten years at 10 s are 31.6 million states of about 1.35 KB, or 43 GB. Erasing a sector for each is impossible, but NOR flash can program any
bit to 0 without an erasure, which destroys the old keys at no wear. A 2 MiB ring then needs 25,000 erasures of a rated 100,000. The
microcontroller's own 176 KiB, rated for 20,000, would last 8 months.

## Simulated sensors

A `sensor` process has one thread and 3 MB of private memory in a deployment of 10,000 sensors, as measured by
`python3 experiments/sensor-processes/run.py target/release/pastnet N SECONDS`.
