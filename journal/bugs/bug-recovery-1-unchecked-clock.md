# recovery-1: a recovery with an unchecked clock proved lost readings absent

- **Found by** the journal of [operator-22](bug-operator-22-recovery-with-slow-clock.md), as that fix's remainder.
- **Symptom.** No station answered, and the operator's clock was two days behind. An exhibit proved that a period with lost readings had none.
- **Cause.** Completeness counts from a day after the machine's time, which nothing had checked.
- **Fix.** The recovery is sound if its time is after the last lost reading. Without an answering station the command therefore needs that bound from the
  operator, as a `--last-running` other than `now`, and refuses a clock before it. `--trust-local-clock` states that the operator has checked the clock.
- **Rejected.** A time that the new members attest. New stations on the operator's machine share its clock, as they do in the reproduction, and the result
  is then identical to a recovery two days earlier. Trusting an archive that looks recent: a machine that resumes from a snapshot has both an old clock and an old archive.
- **Tests.** `recovery_without_a_clock_reference_needs_an_earlier_time_from_the_operator` in `crates/pastnet/tests/replacement.rs`, and `tests/checks/operator-clock.sh`.
- **Cost.** The loss of every station needs one more option. A wrong clock that the operator confirms still has the effect.
