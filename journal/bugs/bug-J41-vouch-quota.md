# J41: one stolen sensor took its cell's whole quota of open vouches

- **Found by** the design review in `notary-design.md`.
- **Symptom.** A thief sent 220,000 blocks whose witnesses were valid for three members. Those then allowed each other sensor 32 vouches
  without a certificate, and a backlog of 1,000 readings did not verify within 60 s.
- **Cause.** The limit of 196,608 was first come, first served.
- **Fix.** A sensor may hold only as many open vouches as remain free. Each stolen sensor can take half of what is left, so a dozen of them
  still reach the old state. A fixed share for each sensor would be used up sooner, or would be too small for one fast sensor.
- **Test.** `stolen_sensors_leave_vouch_capacity_for_the_backlog_of_another` in `crates/notary/src/ledger/quota.rs`, and the case `J41`.
- **Cost.** One sensor can have 98,304 vouches in flight instead of 196,608. The effect on a benchmark with few sensors was not measured.
