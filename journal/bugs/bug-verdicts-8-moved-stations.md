# verdicts-8: a stolen key stopped a cell with `move-station`, and could not be revoked

**Found by** an independent tester (a model instance).

**How it showed.** The thief moved three members to addresses that they could not bind. They exited at their next start, every reader dialed the
false addresses, and `key revoke` had no quorum.

**Cause.** Only the latest effective address change was used, by the station and by everybody who dials it.

**Fix.** The registry also gives up to 16 earlier sets of addresses: the root-signed ones, and then those of effective changes in the order in
which this registry received them. A thief chooses the number and the dates of its changes, so neither the earliest nor the latest would do. A
station listens on all those backhaul addresses that it can bind, since a false address can also be one that binds and that nobody reaches. For the radio and
the metrics it takes the first that binds. A reader dials all at once. A peer adds one to each retry, so that an ordinary reconnection waits for none.

Requiring the root key for a move lost: earlier releases' operator-signed moves must stay valid, and a thief can backdate one to look like them.

**Tests.** `stations_that_a_stolen_key_has_moved_restart_and_store_its_revocation` in `crates/pastnet/tests/revocation.rs`, and
`no_number_of_later_address_changes_displaces_an_earlier_fallback` in `crates/evidence/tests/registry.rs`.

**Cost.** A moved station keeps its earlier ports open unless `[listen]` names one. An address that cannot be bound is a warning if an earlier one can.
A station that has bound a thief's radio or metrics address needs a restart after the revocation. A machine that learns a genuine move together with
more than 15 false ones may not dial the genuine address.
