# The public log

## Problem

The observatory holds every key and is a party to each dispute. A timestamp token shows that a seal existed, but not that no other did, and covers no record.
The starting design was a C2SP log with outside cosigners. These decisions went beyond it.

## What an entry commits to

| First idea | What is wrong with it | Chosen |
|---|---|---|
| A seal's statement digest | A seal with one reading has perhaps 30 unknown bits, so anyone could find the value from the public log | A salted commitment. The salt is per seal, because recipients are each other's rivals |
| A record's site id | The id is the site's name. Its hash can be guessed, a short hash makes an exhibit disclose other sites' records, and the writer chooses a keyed hash freely | No site. A record names its home, and a link names devices and homes |
| One time range for a seal | One sensor's three-day backlog makes the seal look missing in every other sensor's exhibit of those days | Up to 32 groups of sensors, each with a range |
| A time range for each sensor | 40,000 sensors an hour at 4 bytes are 1.4 GB a year | The same groups: a typical entry has about 90 bytes |
| The seal's signatures | They are merged and renewed after the seal is archived | Not covered. The cosigned time is the stronger proof |

The writer is the adversary, so it can log a seal under false sensors or times, where no search finds it. A verifier therefore compares every field with the evidence, and such an entry proves nothing.

## Never forking

`object_store` has no compare-and-swap for directories, and Object Lock allows no deletion. Tiles cannot be the commit point: two writers that append 3 and 5 entries create different file names, and both succeed.
One file named after the first index can, and everything else is derived from it. The writer keeps no state between cycles.

A restore from a backup is harder, because the stored log is valid.

| Option | Result |
|---|---|
| Stop when any cosigner states a greater size | The protocol's 409 has no signature, so one liar stops the log for good |
| Need a majority before each append | Cosigners that are down stop the log, also for a district that trusts only its own |
| A local file with the last size | Detects a restored archive, but cannot continue, and the default archive is restored together with it |
| **A local mirror, and a majority once after each start** | The mirror repairs the common case by itself. Later only refusals by half of the cosigners stop appends |

What remains: if both copies are restored, a cosigner that alone signed the lost entries refuses the log.

## Finding an entry

An exhibit's maker must not read a decade. One pointer object for each seal would double the archive's objects. Instead each full bundle has a summary of its days and record ids, stored like a tile.
Every cosigned tree head is kept, in one file for each bundle, so that a reader needs no listing.

The writer needs no set of all seals either: the sensors in an entry give the leaf count, and with the archived name that gives the commitment, so a known seal is never read again.

## Libraries and real parts

`tlog_tiles` 0.2 has the paths of Go's checksum database, and `signed_note` 0.2 neither has timestamped cosignatures nor shows a note's signatures before it verifies them.
Both serve as independent checks in the tests.

Debian 13's `litewitness` starts, which was taken to mean that it works. It answers 404, because the package is built with the router of Go 1.21. With `GODEBUG=httpmuxgo121=0` it panics
when it stores a tree head. The one in Debian 14's `torchwood` 0.9.0 works.

## Figures

A decade of the basin is 3,766,800 entries. Its audit, which also recomputes every tile, took 8.9 s and 7.4 s of CPU with the `dev` profile on a loaded machine, and a further day 0.03 s.
That is one thread, and far below the goals of a minute and a second, so nothing was tuned.

With the longest cycle of a minute and one of four cosigners silent, three seals had their quorum 18, 59 and 18 s after they were archived.
Each of the three rules against a fork was removed in turn, and each time one test failed.
