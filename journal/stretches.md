# A backlog in stretches

## The problem

A spooled block crossed seven links with all its witnesses, at 263 bytes or more, so three days took at least 14% of the outage to drain. Worse, the readings beside
each hole in a relay's copy stayed in the notaries' quotas. If the other relay was destroyed, the backlog halted at 50,000 holes until after the delivery limit.

## The holes

| Option | Why it was or was not taken |
|---|---|
| Larger quotas | A hole keeps about 13 rows, and three days can have 340,000 holes, for 180 days |
| Abandon holes near the delivery limit | A slot would forget testimony that a captured slot can complete to a certificate. An empty disk could then vouch for a fork, also after the limit, because `k + 1` early receive times suffice |
| Never store the readings beside a hole. Chosen | No vouch exists that anybody must remember. The relay keeps those frames |

That needs a check on arrival, before anything is stored. Witnesses are XORs of tags, so a relay can combine a slot's witnesses for any number of consecutive windows
without a key. The result authenticates the readings, so the origin, its link tag and its hop are not needed either. The [earlier roofline](spool.md#the-drains-roofline)
said that witnesses do not compress. That was wrong.

A slot keeps no witness of a stretch, so a peer cannot repair it. The relay therefore keeps the frames until `q` slots report the certificates from a committed log,
with a digest of the readings. Without the digest, a thief's certified fork would delete the genuine branch from the spool.

## What failed on the way

| Failure | Cause | Fix |
|---|---|---|
| The gate for holes admitted every frame beside one | Any row within 64 indices counted as a hole, and after a stretch each has sealed neighbours | Only a gap with stranded rows counts |
| One reading in 284,720 stayed `pending` | A vouch anywhere in a double window had meant that it needed no check. A stretch can end inside one | It is checked while a reading lacks its vouch |
| A returning relay could not fill the holes | On a fast link the origin's quota filled before the gate, which counts rows after 15 s, had closed | Slots keep a quarter of the quota for holes and fresh frames |
| It then filled one hole in 30 s | A deferral covers a whole message, and shrinks the window to one frame | A member's relay holds such frames back itself. Another relay still has that rate |
| On real processes one restart slowed the drain to a fifth, and that member vouched for almost nothing | Probably its replay, which charged the sealed entries of kept testimony as repetitions. Each batch then waited 80 s for readings that needed that member | A replay renews those quotas, and readings with only some slots' witnesses come last. Neither has a test of its own |
| Ten sealed rows beside each hole would have reached the limit of rows | | They are packed, and do not count |

Frames that no stretch certifies move to the spool's end, once for each pass that removes some. By then the other relays have certified most of them.
`drains_in_stretches = false` in `tuning.toml` keeps the earlier drain, which a short spool uses anyway.

## The roofline, and what was measured

A stretch needs six copies of a 3-byte payload, and with 5% holes about 6 bytes of witnesses and 6 of queries: 30 bytes, against 263. With 55 for a follower, seven narrow
links could drain three days in 3.3 hours, or 4.5% of the outage. The sensors repeat their own buffers as whole frames, which takes about 7 minutes after any long outage.

The drain of 24.6 million readings ran on a machine with ten times more runnable threads than cores, and **did not finish**.

| Part of the run | Certified | Bytes a reading, on loopback | Peak of a station |
|---|---|---|---|
| The first 5 minutes, with five members and then two late ones | 1.41 million | 146 | 302 MB |
| 11 minutes after all had restarted, and had to skip their delivered frames again | 0.80 million | 178 | 343 MB |

So **100 bytes and 8% are not shown**. In the second part a station ran for 65 s and waited 476 s for a core. That is still 80 microseconds a reading. Its profile is flat,
and led by packing and unpacking the sealed rows beside holes at each seal, and by the segment lookups for the queries' digests.
