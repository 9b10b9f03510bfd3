# Backlogs

## The problem

After `scenarios/backhaul-outage-45m.toml`, new readings were late for 38 minutes and the backlog took 51. Old frames used the top traffic class, one per
message and from each of three relays, and relays spooled every retransmission.

## Steps

The rates are backlog readings certified per minute in one cell on narrow links, after an outage of 10 or 15 minutes or in the first minutes after one of 45.

| Step | Rate | What the bytes showed |
|---|---|---|
| Old frames in a low class, under a window at the relay and the origin; deferred frames spooled once per block | 9,000 | Fresh readings were timely at once. An ack that came after the sensor's next attempt was lost, so a block travelled 2.3 times |
| Testimony for old readings is not urgent, and its delays are coded as differences | 9,000 | Testimony fell from 12.6 to 3.7 MB, and the rate did not move |
| The sensor sends fresh blocks first; readers follow incrementally | 4,000 | Heartbeats took up to 4 MB a minute: a follower wrote back one excerpt per sensor of each late testimony, and each was announced to six peers |
| Excerpts are announced late and in small numbers | 11,000 | Testimony was fetched in full for 2 MB a minute |
| Longer targets for the windows; a longer wait before testimony is fetched | 12,000 | No change in the full fetches |
| Spooled frames as streamed frames, without shares | 12,000 | A spooled block cost 28 B per peer instead of 46, which helps only after the sensors' buffers are empty |
| An origin stores a backlog's batch last | not measured to the end | No change in the full fetches |
| An isolated origin stores no streamed frames | 17,000 to 20,000 | Full fetches fell to a quarter |

**Wrong guesses.** Three attempts assumed that testimony overtook blocks which were on their way. The blocks were not on their way. For the first minutes of the outage sensors
kept streaming, each origin stored what its own radio heard, and repair later completed windows from those scattered blocks at some notaries only. One such reading spoils the short
form of a whole testimony.

## Result and roofline

New readings are timely again within 30 s of the outage's end, and within 60 s of the end of `overload-narrow`, which skips 40 to 125 samples instead of 6,860. The backlogs miss their floors:
14 minutes against 10, and 284 to 360 s on three seeds against 240.

Seven narrow links carry 13.4 MB a minute. Fresh readings take about 4.5 MB, half of it packet headers, because a sensor with a backlog asks for an ack with every frame. A block with a
window of 3 has 23 bytes and makes seven hops, and its testimony and its follower add about 80 bytes. So 252,000 readings need at least 7 minutes. The rest goes to point queries, to the second and third
relay's copy of each spooled frame, and to frames that an origin defers.

The next gains are to batch the requests that a relay forwards, and to let sensors defer witnesses while their blocks are in custody, which would save 9 of the 23 bytes.

## Not built

**Offering a spooled frame before sending it** would cost about 40 B per reading on the relay hop. Compressing all three copies was estimated at 69 B, and needs no further round trip or
state. It measures about 110 B, so the offer is worth a second look.
