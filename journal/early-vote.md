# A refilled member votes before it has its old seals

**Problem.** An empty or replaced member neither voted nor answered until it had every seal: 169 s for 7 days on narrow links, and an extrapolated 48 hours and 29 GB in year ten.
All that time the cell had one fault less to spare. A disk that had lost only its log decoded all its seals first.

**Decision.** The member copies the seals after a *horizon* and one *floor* for each sensor, votes, and lowers the horizon in the background. `docs/catch-up.md` has the rules.

## Options

| Option | Result |
|---|---|
| List all seals first, and put them into the catalog, whose missing files already fail reads | Rejected on paper: 47 bytes a seal are 4 MB and 87,600 files before the vote, and one captured peer's invented id would fail reads for good |
| An excerpt for every sensor's highest sealed reading | Rejected on paper: about 6 KB each, and after ten years a cell has as many dead sensors as live ones, each in another seal |
| Apply that excerpt as if its seal were stored | Rejected: it prunes certificates, and a captured peer can show the excerpt of a seal that it then withholds |
| Believe the highest claim | `RefillModel` with `claim_count = k` closes all future indices |
| **Recent seals for active sensors; `k + 1` equal claims for silent ones; an excerpt only for a higher claim** | Built. A claim takes about 6 bytes |

A floor needs no timestamp. The member vouches only from the horizon on, and every missing seal ends before it, so the order of timestamps and the limit on equal ones hold by themselves.

## Measurements

Single runs of a debug build on narrow links and a loaded machine, in the *long* aged deployment without live sensors. One member's disk is emptied.

| Days of seals | 7 | 365 | 3,650 |
|---|---|---|---|
| Until `caught up`, s | 6.0 | 5.1 | 4.8 |
| Bytes on its link | 54,221 | 49,038 | 46,821 |
| Old seals afterwards, kB/s | 27 | 28 | 28 |

In the simulator, a member of a cell of 952 sensors at 10 s catches up from an empty disk in 25 s and 2.0 MB.

## What the simulator found

- **A false claim outlived its peer's capture.** The peer withheld its proof once, and its later, honest lists omitted the sensor, so it never counted again. A peer is now asked until it settles each claim.
- **A second loss during the copy stops old reads for good** in a cell with `f = 2`, although two members hold every seal: neither copy has `q` complete peers. Two stale disks always did that, but the
  copy is now paced, so it takes longer. The model shows that counting incomplete peers hides readings. Steps that began at one seal interval took over 30 s on satellite links, so they begin at 16.

## What the model found

`RefillModel` has `f = 3` and `k = 2`, since with `f = 2` a refill needs every peer and two quorums of peers cannot differ. Each of eight weakened rules has a counterexample. Two are easy to miss:

- **The old seals must come from peers whose unsealed data was copied too.** Otherwise the vote's quorum has one honest holder, which has the seal and no certificate, and the history's quorum
  has another, which has the certificate and no seal. The member gets neither. The copies of testimony and blocks therefore continue after the vote.
- **A member with a horizon must pass its floors on.** It counts for a second refill, and knows the old readings by nothing else.

With all five honest members acting, the check of the correct rules took one to two minutes and the search for the counterexamples seven, on a loaded machine. The two members that never held the reading
now count in every copy and keep their disks. `.ci/extended` runs the full check.

## Wrong guesses

- **That the horizon could be a file.** Its loss would turn a partial disk into one that answers old reads with nothing. It is a record of the checkpoint, which the marks cover. A lowered horizon is
  logged only with the next checkpoint, because the closed ranges of the old seals are; a restart repeats those steps from the stored files.
- **That an old seal is stored like a new one.** That logged it, forced a checkpoint every 16 seals, unpacked the whole hour's rows, made every follower's session list all its ranges again, and
  reported ten years as added readings.
- **That the copy can run during a replacement.** A seal that needs the retiring member's signature fails its check, which is also how a captured peer's invention fails. The horizon would have passed a hole.

## When `f` members lack their old seals

Each of them needs `q` complete peers, so none ever completed (seed 757). No rule can both complete and exclude an omission here: the `f` lost disks may have been all honest holders of a seal.

| Option | Result |
|---|---|
| Count incomplete peers towards `q` | The model hides a reading that an honest member still holds |
| Keep the catalog with the keys, and complete once all of it is back | Rejected on paper: a successor has none, and a member that held only the certificate lists nothing |
| Copy from all `n - 1` peers | The model hides the reading: a seal moves to a peer that was already copied, and its holder then loses its disk |
| **The same, and any peer's restart repeats all copies** | Built. It also needs `k + 1` complete peers, so that one is honest |

The model's properties now hold while an honest member has the reading, and a new one shows that fewer than `f` overlapping losses always leave one. To lose it takes `f` lost disks, `k` members that withhold it,
and `f - 1` honest members that never got a seal of readings over an hour old. The cell used to stop in that case, and now omits the reading. A member that does not answer still stops the copy.

## A disk loss during an open read

A slot listed a certificate, lost its disk and refilled before its peers had the certificate. The read still counted that listing, so a later quorum could lack the reading.
Every quorum includes an honest peer that served the refill before its own summary, so summaries now carry the age of each slot's last refill.

| Option | Result |
|---|---|
| A confirmation from each counted slot | Rejected: a follower would show each reading one poll later |
| Delay each refill by the longest read | Rejected: 35 s at least, and slow reads would need a limit |
| Discard the summary of the refilled slot | Rejected on paper: a captured slot could report a refill of every other in each round |
| Discard the summary that reports the refill | Rejected on paper: a captured slot could restart before each poll of the honest ones |
| **Keep both, and count no such pair among the `q` listings of a certificate** | Built. Honest slots have no conflict after one further summary, whatever the captured ones do |

It costs about 20 bytes a summary in the 15 minutes after a restart, and one byte of each update otherwise. `CellModel` no longer excludes this disk loss, and has a counterexample without the rule.

## An undetectable rollback

A rollback of `keys/` with `data/` could hide an acked block, because an intact disk skipped what its peers stored before its last vouch. Copying all of those blocks in a second pass fixed that, and failed
`only_a_stale_disk_copies_the_blocks_from_before_its_last_vouch`: one peer's forgeries were copied at each start. An acked block is on `f - 1` honest peers, so the second pass fetches only those that as many list.

## Not built

- A disk that lost only voided proofs, or that refills while a member is revoked, still needs all its seals first. The former may have only `q - 1` peers, and the latter stores the retiring member's
  signatures only while it is stale.
