# A power cut dated the last acked readings at the restart

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A cell lost power just after an ack and returned three hours later. Those readings got a `received_at` of one hour before the new key period, and a compromise time
ten minutes after the ack made them `unverifiable`.

**Cause.** Testimony proved no time more than an hour before its key period, so that keys which are stolen later cannot make an old reading timely. The stations stated the true time
from their logs, with the only keys that they had.

**Fix.** The bound raises no time above the `q`-th least that the slots state. `q` keys could always sign that time in a seal, to which no bound applies. With fewer stolen keys, an honest
slot has stated it. The ledger keeps each slot's stated and bounded times. Both verifiers keep the old rule for exhibits of formats 3 and 4.

**Rejected.** Signing with the old key just after the restart: it keeps that key alive, and does nothing for [clocks that were ahead](bug-history-3-receive-times-in-the-future.md).

**Tests.** `readings_that_were_acked_just_before_a_long_power_cut_keep_their_receive_time`, `testimony_of_q_slots_proves_its_time_in_any_key_period`, and the exhibit cases
`late-testimony-of-a-quorum` and `late-testimony-version-4`. The case `late-testimony` had seven slots that state the early time. It now has four, and the version 4 case has the old input.

**Still open.** If fewer than `q` of the stations that stored the reading return and state their time, the bound applies as before.

**Cost.** The verdict rules of exhibit format 5 change. If `q` stations are captured and only one of them is undeclared, their testimony can now make a genuine but late reading timely,
given `k` more undeclared signers of any time. A row whose slots' times differ by over two minutes takes 256 bytes more instead of 128, until it is packed.
