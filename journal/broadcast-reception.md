# One copy of a broadcast frame on the backhaul

Three stations hear each frame. Forwarding all copies would cost about 110 bytes per reading on the first hop instead of 37. The figures in
this entry are estimates for 20 frames per batch.

| Option | Bytes | Problem |
|---|---|---|
| The sensor names a relay | 39 | The others cannot tell whether it heard the frame |
| Relays take turns by a hash | 37 | A relay does not know who else hears a sensor |
| All send digests and the origin pulls one copy | 75 | A round trip more for every frame, 1.2 s on satellite |
| One forwards and the others send the link tag | 55 | Built |

The roles need no configuration. Every relay forwards at first; an origin puts the later ones on standby, and ends a standby by pulling a frame
that has not arrived 1.5 s after its link tag. So the fastest relay forwards, and a dead or slow one costs one pull.

The fastest relay could also withhold every reply. A retried request is therefore forwarded by all, saved once, and acked through all
(`withheld-and-lost-replies.md`). The standby relays also get each gap report 1.5 s later, and
transmit it unless the sensor has reacted. On LoRa they do not, since the sensor cannot react before its receive window and the copies would collide.

A relay that has lost its backhaul would report every frame as a gap. Once `f` members of a cell are unreachable it goes on standby instead.

The packet forwarder shares the station's radio address. A port of its own would have needed a new field in the registry, for a protocol whose
first byte already differs from every frame's.
