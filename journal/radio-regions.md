# Regions, transmit power and colliding acks

A stock US915 forwarder got none of 9 readings acked while `status` was healthy: the station answered only in 863 to 870 MHz, and dropped
other replies silently. With a 6 dBi antenna, an SX1301 refused 14 dBm, and an SX1302 sent 18.

## The region is a setting

The three uplink bands are disjoint, so the station could infer the region from a frame. AS923 overlaps AU915, though, and a wrong guess is
an illegal transmission. So `station.toml` names it. A file of version 1 means EU868, which is what it did before.

The dwell time leaves 24 bytes at SF10, and a fragment has 51, so US915 and AU915 end at SF9. A second, smaller fragment format was not
worth a sensor change. The second window uses the frame's spreading factor, as in EU868; LoRaWAN's SF12 would take 530 ms for a fragment.

Semtech's forwarder subtracts `antenna_gain` from `powe` and then looks it up in its table. The station does not know the gain, so after a
`TX_POWER` warning it cannot tell whether the power rose or fell. In EU868 it then keeps to the 27 dBm sub-band.

## Two acks at once

Every relay forwards a retry, and the origin saves it again if a relay of lower rank arrives after the first was answered. A challenge is
answered within one round trip, so that was common.

| Option | Problem |
|---|---|
| Never answer twice | The fastest relay with a dead transmitter would keep a sensor from synchronizing |
| A relay on standby uses the second window | After two retries in a row both relays are off standby |
| The origin tells the later relay, which lets the first window pass | Built. One hint of 7 bytes per extra copy |

The first version sent the hint only with a second save. The test failed, because a third relay can take over that save's route.

## Foreign frames

An origin ignored an unknown sensor, whose record might be on its way, so the relay spooled the frame for good. An expiry would have left
`status` degraded until then. An origin that is caught up and hears a quorum now rejects the frame.

## Swap

`mlockall` under a finite limit makes allocations fail, and the allocator reserves a gigabyte, so the station locks its memory only under
the unit's unlimited one. Locking only the keys would miss their copies on the stack.
