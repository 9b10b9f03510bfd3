# `received_at` stayed in the future after a cell's clocks were ahead

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A cell started once with clocks three days ahead. After the correction, new readings had a `received_at` three days ahead, were `late` under a delivery limit of a day,
and lost `verified` to any declaration.

**Cause.** The signing keys had evolved to the later period, and testimony proved no time more than an hour before its key period.

**Fix.** That of [L22](bug-known-L22-receive-time-after-power-cut.md): the time that `q` slots state counts in any key period.

**Test.** `cell_that_was_days_ahead_proves_true_receive_times`.

**Still open.** Until the true time reaches their keys' period, these stations endorse nothing, so the cell makes no declaration of its own and attests no record. An endorsement counts only
within one period of its time, so that stolen keys cannot backdate a declaration and taint verified readings. A verifier cannot tell a key that evolved early from one that was stolen later, and a station
cannot tell three days ahead from three days without power, after which it must erase its keys. Lifting the rule would therefore give that power to thieves. Replacing the stations ends it, as does waiting.
A captured member that states a late time while two others are down also brings back the bound.

**Attempt, not kept.** With `may_be_endorsed_by` accepting keys of up to 7 days later, the registry accepted a declaration that `q` later keys had backdated by two hours:
`proof_needs_valid_statements_of_more_than_k_members` failed. Such a declaration taints readings that verified before the capture. Keeping the skipped keys instead would let a later thief sign
for those periods. A fix needs a statement from outside the cell that its keys are early, which is a new kind of record for both verifiers.

**Cost.** Each seal of that time is overdue, and keeps its testimony.

**Why the rest exceeds the fault budget.** A station evolves its key only on a time that `q - 1` peers confirm, so `q` clocks must share one false time, as under spoofed GPS. The threat model
assumes that a wrong clock disagrees with a quorum. Fewer wrong clocks erase no key. No reading and no proof is lost meanwhile: the case's checks of verdicts pass, and only the cell's own
declaration is missing. An operator's declaration needs no endorsement, and still applies.
