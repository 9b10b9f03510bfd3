# A backlog of the upgrade needed the three oldest members

**Symptom.** Release 0.4.0 stored no key proofs. In a cell with five successors, a sensor's backlog from the upgrade stayed `pending` while one of the three oldest members was down.

**Cause.** A successor derives its proof from the seals, which must include the testimony of an honest one among itself and the later successors. That holds only for the `f` oldest members. The others
awaited the testimony of `k + 1` slots, and only two could give it.

**Fix.** Suppose that `r` older slots have testified for a reading. If one is honest, the reading is as safe as under the rule of `k + 1`. Otherwise at most `k - r` of the others are captured, and
the seals need to meet the old condition only for `k - r`. A successor derives these conditional proofs at each start, for the sensors whose own proof is younger than the delivery limit.

**Check.** An earlier rule of this kind was forged. A test therefore enumerates every order of up to six replacements, every set of signers and every capture for `f = 3` and `k = 2`. No accepted case lacks an honest
witness, and some do with one captured older slot fewer. It checks the counting argument, and is no model of the protocol.

**A long silence.** Only the last 256 seal intervals were searched, so a sensor that had been out of reach for longer got no proof. The search now also covers the 256 intervals before the end of each of the sensor's last two
closed ranges. The second one matters after a restart, when fresh readings have been sealed ahead of the backlog. A search of all seals was not built: its time grows with the history, at every start.
The unconditional proofs are now derived at each start too, because release 0.5.0 has written its file without them.
