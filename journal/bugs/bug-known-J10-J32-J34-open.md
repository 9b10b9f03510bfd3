# Three faults of verdicts, and two of paging, that stay open

**Found by** independent testers (model instances), as J10, J32, J34, the scenario `flooding-thief`, and a lead. [`flooding-thief`](bug-flooding-thief-row-order.md) has since been fixed in part. For the others no fix was built.

**J10: declaring three signers of a seal voids readings that verified in the hour before.** A seal replaces testimony of the previous key period, and with five signatures, three declarations leave two.
Those two cannot be told from captured stations that are not yet declared, so the verdict is right for the evidence that remains. The only fix is to keep the testimony of nearly every seal, at several
times the size of all segments. It takes more than `k` declared stations. That fix was [built and measured](bug-known-J10-declared-seal-signers.md) later.

**J32: a verified reading is `pending` again after a disk loss during an open read.** A slot lists a certificate, loses its disk and catches up before its peers have the certificate. With `k` captured
members, a later quorum can then lack it until the honest holders have passed it on. A second round of summaries in every read would detect the restart. It was [fixed later](early-vote.md#a-disk-loss-during-an-open-read) in another way.

An attempt got as far as the model. Without its exclusion of that disk loss, `CellModel` finds a counterexample. If the loss instead invalidates the open read, which is what a second round would
achieve, every property holds in 10,816,768 states. The reader was not changed: it needs a second round of summaries for each page with unsealed readings, whose effect on slow links
and on the write-back is unmeasured. A delay before each refill is no substitute, since a page's summaries can be as far apart as its timeout, which the reader chooses.

**J34: a refuted row has another reason in a range without the refuting reading.** Only a captured station lists the row, so no honest one searches for what refutes it. The reader would have to ask
for that by index, and segments are indexed by time. Neither answer is `verified`.

No change of the reader alone can give `conflict` there. The honest answers for the short range are the same whether or not the refuting reading exists, and without it `pending` is right.
The other way to agree is to give `pending` in the long range too, which hides a proven conflict and changes the verdicts of existing exhibits. Neither was built.

**`flooding-thief`: rows are not in index order.** A read is paged by time. In the scenario the original's reading 15 is dated after the thief's 12,901, and comes in the next page. Certified readings
ascend in both, so only uncertified rows are out of order. Ordering them means holding back a sensor's whole answer, which has no bound and would outlast the check for new declarations.

**Overlapping leaves.** A page holds every leaf whose first and last timestamps enclose its start. A thief who leaves holes at one old timestamp, and fills one in each seal beside
1 MiB of new readings, passes a page's 128 MiB after about 128 seals. The follower's reads of that sensor in that span then fail, as a test with mock stations shows. `query` counts only the bytes that each member adds, and read 160 such seals. The limit on readings of one timestamp does not prevent it.
Signers would have to refuse a leaf that encloses many earlier seals, and proposers to seal old and new readings apart.
