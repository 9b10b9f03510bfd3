# An attestation takes two rounds

**Problem.** With two captured members and one down, four honest endorsements were one short of `q`. The captured members completed the only attestation, kept it, and revealed it 70 s
later in the test. Readings that had been `verified` became `retired`. [The earlier designs](registry-open-limits.md) failed on paper, except for a second round.

## Options for the second round

| Option | Why not, or why |
|---|---|
| Two records: the old attestation, and a confirmation of it | Summaries, write-back, replacements' lists and both verifiers would each need the pair. An attestation of 0.5.0 would have to apply without a confirmation, and a withheld one looks the same |
| One record with only the `k + 1` endorsements | It is right in an honest cell. But `k + 1` captured stations and an operator key could then attest a second definition of a sensor, which needed `q` |
| **One record that encloses the first round** | Every user of attestations stays as it is. The first round has another hash domain, so its signatures make no attestation of version 3. It has 8 signatures instead of 5 |

The first round's time is a lower bound only. The second round usually endorses the same time or the next, so a command waits at most one round longer. That is from reading, and was not timed.

## Wrong guesses

- I first let the second round name all records of the proposal. A captured member could then replay a proposal for `[a, b]` 50 minutes after `a` alone was attested, and move `a`.
  It now names only those without an attestation.
- I wanted a slot to endorse only while it hears a quorum, so that one that is cut off does not help. Captured members could then get one endorsement and go silent, and the others would refuse to finish.
- A limit on a proposal's age fails the same way: they show it to one slot just before the limit.

## Future dates

A stored time was raised to the record's issue time, so a wrong clock postponed a record, which then overrode later ones. A record whose first attestation has two rounds is not raised, and
follows all others. Old records keep their times, because exhibits hold them. The refusal of an amendment beside a future one is deleted. Ratings are still ordered by stored time alone,
because their homes can be in cells with different releases.

## What remains

A partition needs consensus. One honest member that is cut off with the captured ones completes a secret attestation, where version 3 needed three. If the others have attested the record, that
moves the time later, by under an hour, and retires no verified reading. The proposal is only in memory, so a power loss of all honest members during the second round acts like a partition.

## Why the earlier threshold cannot return

No protocol has both the bound of 10 s and a threshold above `f - k` cut-off honest members, which is 1 for `f = 3` and `k = 2`. Version 3 needed `f`. Suppose that a protocol has the bound, and that a cell attests whenever `q = f + k` members take part.

1. Let `f` honest members and the `k` captured ones be up. The captured ones follow the protocol until they could complete an attestation with the messages that they have received, and then stay silent.
   They can reveal that attestation at any time. The bound therefore requires that the `f` honest members complete one alone, within 10 s of its time.
2. No member knows who is captured. So any `f` members that have reached that state complete an attestation without the others, whichever `f` they are.
3. Now let all be up until just before that state, and cut off `f - k` honest members with the `k` captured ones. These `f` run the protocol of step 2, and see the same messages as there.
   They complete an attestation, which no other member has seen. The cut-off members cannot pass it on, and the captured ones reveal it later.

Step 3 needs only that the captured members deliver their last messages to their own side alone. Further rounds move that point, and do not remove it. With `f = k + 1`, the `k + 1` endorsements reach this limit.
The alternative is the threshold of version 3, which needs no partition: two honest members that are down and two captured ones could keep the only attestation for any time.

## Tests

`crates/notary/tests/sealing/attestations.rs` completes every attestation that the captured keys can, and `crates/exhibit/tests/cases/cell_records.rs` gives both verifiers seven cases.

## Vouches that wait

The proof above is about the stored time. A verdict can still be protected, because every certificate needs one of the `f` honest members that endorsed the first round. Those now
[hold back](bugs/bug-060-attestation-in-partition.md) the vouches that the record could make untimely.
