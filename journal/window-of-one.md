# The option that strands no reading

A destroyed sensor's last `L - 1` readings, and as many on each side of a lost block, lack witnesses that were never sent.

The first design sent the open accumulators with every frame: all seven witnesses, 75 bytes. A window of 1 has exactly those bytes, needs no new format, and is stronger, because a lost block
then harms no later witness. It was no real option before, since the buffer held only 44 such blocks. [Runs](retained-runs.md) made an outage's capacity independent of the window.

One seed each, in the simulator:

| | Default window | Window of 1 |
|---|---|---|
| 12 sensors destroyed | 18 of 114 readings unverified | 0 |
| UDP at 10 s, satellite backhaul, one hour | 40.2 bytes and 0.086 downlinks a reading; certified after 18.1 s | 80.1 bytes and 0.184 downlinks; 5.6 s |
| 51-byte radio at 10 s | 1.004 uplinks | 2.008 uplinks, 92.1 bytes |
| LoRa SF7 at 20 s | 65.1 bytes; certified after 24.0 s | 101.4 bytes; 3.4 s |

The defaults stay. On UDP the radio's bytes are cheap, but each block crosses the backhaul seven times, so the 37 further bytes add about 260 to the 302 of a reading, by calculation. That link limits a cell.
On a 51-byte radio and on LoRa the option costs 1.6 to 2 times the airtime. Above 40 s the default already is 1. What the default risks is at most 40 s of a sensor that no longer exists.
Once each slot gets only its own witnesses, the backhaul's part falls to a seventh, and UDP deserves a second look.
