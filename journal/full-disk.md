# A full disk

A failed write stopped the station. All members of a cell store the same bytes, so seven equal cards would have stopped within an hour of each other, with no way to read the cell or to declare a sensor.

## Options

| Option | Result |
|---|---|
| Handle `ENOSPC` at each write | About 30 places write, and a log refuses all writes after a failed one. Each would need a way back to a consistent state |
| A threshold of free space alone | Covers the station's own growth. Another program, such as a runaway system log, takes the rest, and the next lease or key file stops the station |
| One large reserve file that is deleted | The other program takes that space too. At 32 MiB it would also cost 9 GB for a basin on one machine |
| Refuse each frame in the reply to its batch | A refusal tells a relay that its spooled frame is invalid. Not tried: a dropped message is a case that the protocol already survives |
| **Two thresholds, and a small reserve that shrinks by each write's size** | Chosen |

The first threshold stops only new frames. Acked readings still need their testimony and their seal, and with one threshold the last half minute of a cell whose members fill together
would get its proofs only after somebody had driven to five stations. The second threshold is for a member that fills alone, and would otherwise go on copying from its peers.

A member that leaves the second state reopens its notary, which is the path of a restart, instead of resuming each interrupted copy.

## What is left

A member without any space that restarts cannot catch up, so it answers no read of readings until it has space. Serving without a catch-up would be safe for an intact disk, as for a paused
process, but the catch-up is also what detects a restored disk whose marks were restored with it.
