# Forged custody receipts make a full buffer drop unacked readings (fixed in new firmware)

**Found by** hostile runs, and reproduced by an independent tester (a model instance), on real processes.

**Symptom.** A jammer without a key answered every frame with a receipt. Of 1,650 readings 205 reached no station, and 16 acked ones beside them stayed `pending`. The same jam without receipts
skips 335 samples and reports them.

**Cause.** A receipt is not authenticated, and a full buffer evicts the blocks that have one.

**Fix,** in the firmware and the relays. The sensor believes only a receipt with a tag under a custody key, which is derived one-way from a link key. A member of the cell
derives that key. Any other relay fetches it from an origin when it hears the sensor, and stores it, so that it survives a restart during an outage.

Released firmware rejects a longer receipt, so a frame must ask for one. Every flag is taken, so it asks with an empty bitmap of excluded slots, which released stations accept.
That byte can cost a second packet on a small radio, so the sensor sends it only after a receipt of any kind, or with a long backlog. Sending both kinds of receipt was rejected: on LoRa it doubles their airtime.

**Wrong guess.** The relay first fetched only the keys of registered sensors. It lacks the records of other cells' sensors, so it fetched none, which only the second test below showed.

**Failed attempt.** A sensor that never evicts an unacked block passes the tester's case. But it then treats every backhaul outage as a jam: `backhaul-outage-45m` with 10 sensors skipped 1,174 of 5,100 samples,
against none before, and failed its `max_lost`. That loses more in an ordinary fault than the forgery adds to a jam, so it was undone.

**Why released firmware cannot be fixed.** During the attack no byte passes between the sensor and an honest station. The evicted readings have existed only in the sensor and in jammed frames, and the witnesses of their
acked neighbours with them. No stored setting turns eviction off, and no reply could change one.

**Why no firmware can exclude a captured relay.** An honest relay that is cut off from the cell, and a captured one that discards the frames, send the same bytes. A sensor with a full buffer must either believe both, or skip
samples for both.

Any station can fetch a custody key, since the registry does not name a sensor's audible stations. [A wrong key costs only retransmissions, but a retired relay's keys stay valid](bug-sensors6-2-retired-relay-forges-receipts.md).

**Tests.** `forged_custody_receipts_evict_no_reading_and_extend_no_timeout` and `relay_outside_the_cell_tags_its_receipts_after_a_restart_without_a_backhaul`. The simulator's captured relay now tags its
false receipts. `tests/known_bugs/known/forged_custody_receipts.py` passes, and with `released` it shows the bug in the firmware of 0.4.0.

**Cost.** One byte per request and five per receipt during an outage or a backlog, and one more retransmission at the start of an outage. A relay outside the cell exchanges about 25 bytes per sensor once,
and keeps a file. New firmware gets no custody from a station of an earlier release, or from a relay that first hears it during the outage. The time was not measured.
