# Retired stations' keys forged acks and set a sensor's clock

**Found by** an independent tester (a model instance).

**Symptom.** An attacker jammed a sensor through three replacements, and had the secrets of those retired stations and of two members. It
acked 22 readings that reached no station, and set the clock 20 s back. It then let the rekey messages through, but no ack: 14 readings verified
with that time and a `clock_error_ms` of 4,096.

**Cause.** A link key is valid at the sensor until its rekey message arrives, and the sensor kept the clock that the old keys had proved.

**Fix,** in the firmware. After a rekey the sensor sends a challenge, and leaves the slot's tags out until that ack has *replaced* its interval; an
intersection would keep a forged bound. An attacker can forge an ack only while the sensor has the keys of fewer than `f` honest members, and a certificate
needs the witnesses of `f`. The rekey that closes that gap therefore always precedes a genuine ack.

Making the clock unknown was rejected: the sensor would stop sampling for up to 8 minutes, and then take `clock_unknown` readings, although the other slots
could verify them. Waiting for `f` rekeys is unsafe, because the attacker can forge a new ack between two of them.

The stations and commands control two triggers. `replace-station` now [really waits](bug-sensors-14-replacement-wait.md), so the jam must outlast ten minutes, and
no sensor [stays on retired keys](bug-sensors-7-sensor-never-rekeyed.md) for want of a message. The command already erased a local retired station's keys.

**What cannot be fixed.**

- *The forged acks, with any firmware.* A sensor that is jammed from before the replacements gets the same bytes from the attacker as from an unchanged cell. It
  cannot refuse the one and accept the other. Link keys that expire would need an authority that is online to renew them. The threat model now states the assumption.
- *The false time, with released firmware.* Its frames say nothing about the ack that set its clock. A clock that is 20 s behind looks like a radio delay of 20 s,
  and one that is 20 s ahead, with frames held for 20 s, looks like no fault at all. The stations could refuse those only by refusing every sensor that missed
  `f` replacements, which they cannot tell from one that was off. The first ack of a challenge that reaches the sensor ends a false time outside the ack's bounds.

**Test.** `time_that_retired_keys_proved_gets_no_witness_of_their_successors`.

**Cost.** One more request per sensor and replacement. The new slot lacks the witnesses of readings taken before its ack. After a recovery, readings between
the rekey and that ack or a [time proof](bug-stations2-1-rekey-before-successors-start.md) never verify. The stored state and the frames are unchanged.

**It exceeds the fault budget.** A forged ack needs the link keys of `q` slots, where a cell is built for `k` captured ones. The false time also needs firmware before 0.5.0, or else
[inherited secrets](inherited-secrets.md): a successor accepts the old tags for one delivery limit unless its predecessor is declared. The holder of those `q` secrets could forge the readings themselves
in that time. Declaring the retired stations voids both.
