# keys4-5: an earlier backhaul port displaced a moved station's metrics address

**Found by** an independent tester (a model instance).

**How it showed.** After `move-station` from port P to P-1, whose default metrics port is P, `up` failed with "does not answer".

**Cause.** A station binds its earlier backhaul addresses before its metrics address, and nothing checked that they differ.

**Fix.** `move-station` and `add --update` refuse such a metrics address and name the remedy. The order of binding stays: in the other order, a stolen operator key could close
the earlier backhaul port by publishing it as the metrics address, and so block its revocation.

**Test.** `metrics_address_cannot_take_an_earlier_backhaul_port` in `crates/pastnet/tests/administration.rs`.

**Cost.** Such a move needs `--metrics-address`. A station that an earlier release has moved in this way needs another `move-station`, or `backhaul` under `[listen]`.
