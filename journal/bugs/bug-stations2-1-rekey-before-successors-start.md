# After a recovery, no reading verified until the successors ran

**Found by** an independent tester (a model instance).

**Symptom.** Four survivors rekeyed the sensors, and the three successors started 60 s later. The readings in between were acked, and stayed `pending`. Release 0.4.0 verified them.

**Cause.** [New firmware](bug-sensors-16-retired-keys-set-the-clock.md) left a rekeyed slot's tags out until a challenge was acked, and an ack needs `q` running members. The readings had four witnesses.

**Fix.** An origin without a quorum answers an empty challenge with the shares that it has, if they are more than `k`. The sensor widens its interval to include that time, and gives tags to the
slots of those shares and to `f - 1` others, which makes at least `q`. If the time is false, none of those shares was an honest member's. At most `f - 1` honest members then have a witness, and a certificate needs `f`.

The sensor needs every message first, and most origins are silent, which once took over 30 s on real processes. An origin without a quorum therefore sends all of a sensor's messages at once, unless they need fragments.

**Rejected.**

- Tags for all slots after `k + 1` shares. A sensor cannot know that it has every rekey message, so one retired key and `k` captured ones would confirm a false time.
- Setting the clock from those shares. The same keys could then erase the sensor's future keys.
- No clock proof after a rekey. All 226 checked readings verified, but so does a false time.

**Tests.** `readings_between_a_recovery_and_the_start_of_its_successors_are_certified` and `time_proof_without_an_honest_share_gives_tags_to_fewer_than_f_honest_slots`.

**Cost.** The readings between the last rekey and the time proof, one round trip without loss, still lack their witnesses. Until the next ack, `clock_error_ms` can be larger, and
only `f - 1` successors get witnesses. With at most `k` survivors there is no time proof, and [no successor vouches](bug-sensors-13-unopened-rekey-messages.md) for that time anyway.
The reply has the format of an individual ack, which earlier firmware ignores.
