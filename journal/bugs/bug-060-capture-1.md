# A fork got two certificates across a replacement

**Found by** an independent tester of 0.6.0, a model instance.

**Symptom.** An honest member that reached only the two captured ones vouched for one branch. Its successor vouched for the other. Both verified, in separate ranges, and together they became `conflict`.

**Cause.** The replacement kept valid every root that one member listed, and the successor voted without its leaves. The model let the successor read its predecessor's testimony.

**Fix.** Testimony stays valid only if the successor's catch-up must include it, or if its leaves were delivered and a record closes their indices. [The design](../closed-indices.md) has the options and what remains.

**Tests.** `crates/notary/tests/sealing/handover.rs` runs the operator's procedure on real nodes with five kinds of false claim, and `crates/model/tests/handover.rs` checks the rules. In the simulator, a captured member with
`omit_rows` or `selective_testimony` withholds its delivery. Its thief cannot yet choose the slots of a witness, so no random schedule reaches the two certificates.

Without the fix, each of the five certifies both branches.

**Wrong guess.** I first wanted to count the listers of a root. One leaf that is written back makes every honest member a lister.

**Cost.** A replacement takes three more rounds of requests, and retires one more hour of keys if the station has signed at most 64 statements in its last one. If fewer than `q - 1` members list the station's testimony, they deliver
all of it that is unsealed. A reading whose testimony only a captured member delivers can lose that slot. None of this was timed.

**On real processes.** The tester's script requires the second branch to verify, and now stops there, because the successor refuses it. `tests/known_bugs/verdicts/fork_verifies_across_replacement.py` instead requires that exactly one
branch verifies. It shows the fault on 0.6.0, and passes now, in one run each.
