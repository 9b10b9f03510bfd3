# Independent review of the last changes before 0.6.0

A model instance that wrote none of the code read the changes from d2d9b7b9 to f2537d9b, and ran scenarios of its own. It built nothing, so it saw no test fail without its fix.

## Changed tests

| Change | Judgement |
|---|---|
| The test of a void seal (01ba846e) | As strict. The final comparison is the same, and the feed's copy must now replace verified rows |
| The counter that idles at 0; two outage scenarios; the backlog of the upgrade; the flag `keeps_overdue`; the deferred testimony | As strict, or stricter |
| Slow cases must show their bugs; the recorder's checker excuses fewer readings after a recovery | Stricter |
| The recorder kills a command after 900 s instead of 300 s | As strict: one of over 300 s is a violation |
| `records_by_id_need_new_verifier.py` | It was changed to expect a refusal by 0.4.0, and then restored |
| `operator_clock_orders_records.py` | It covers less: stations of 0.4.0 attest the future-dated revocation, and are upgraded afterwards. The assertion is the same |
| The expected failure `seed-728` was deleted | New timing hides the bug. Its known issue now says that this trigger has no test |
| J1 became a delay | Its sensors at 1 s still skip samples. Its known issue says so again |

The rewritten helpers of the bug cases, such as the scripted sensor, and the changes of the upgrade test were not compared line by line.

## Arguments

| Argument | Judgement |
|---|---|
| [A raised delivery limit](registry-open-limits.md) | Holds, for a reading whose testimony was pruned |
| [No verifier can accept what the members did not keep](bugs/bug-known-J18c-records-without-a-path.md) | Holds for today's records file and no third party's timestamp. Its conclusion lacked both conditions, and was narrowed |
| [A thief reuses indices](bugs/bug-thief-reuses-indices-after-replacements.md) | Holds for released firmware |
| [A jam during the key proof](remaining-losses.md) | Holds for the present rekey messages. Keeping both sets of keys is rejected for its cost, so it is no impossibility |

## Changes of the protocol

Reading showed no way to a wrong `verified` or a lost reading in: the timely seal, seals without a definition, the late repair of old seal files, the testimony that is kept for a neighbor,
early receipts for fast sensors, the displacement of retained blocks, supplemented testimony, and the skipped claims outside a range.
No scenario can raise a delivery limit or void a definition, and none of these declared three stations, so the first, second and fourth were only read.

## Real processes

Nine scenarios ran at once on 972e5e4e, with the seeds 7301 to 7309, on a heavily loaded machine. Each has 110 to 230 s of workload, and mixes the present firmware with an earlier one, except the seventh.
Both checkers found no violation. All 29,654 readings of honest sensors verified, and none was skipped.

| Faults | Honest readings |
|---|---|
| Two captured relays that forge acks and confirmations, two outages and a thief | 1,190 |
| Thieves that fork, rewrite, backdate and plant, two captured members, declarations and a replacement | 715 |
| A recovery of three members during a jam, an outage at its end, and a replacement | 1,600 |
| An outage of 15 s in every 22 s on narrow links, with power losses of five relays | 1,858 |
| A blackout of 65 s beside an injecting member on narrow links | 2,878 |
| A backlog of 110 s and a burst, beside a lying member and a power loss | 7,939 |
| Five members lose their seal files, beside an omitting member, a thief and a replacement | 1,868 |
| Two cells that relay for each other, of which one loses its quorum twice | 2,270 |
| Three members are cut off for 150 s, and two others then corrupt and replay testimony | 9,336 |

The first seven had run on ef9ea41c with other seeds. Two failed there:

- The fourth skipped three samples. That commit lacked 5b2241c8, and the same seed skipped none on cf741f1f.
- The second replaced a captured station without declaring it, which the command refuses while its spool has frames. The scenario now declares it first.

Three runs lasted until their `settle_timeout`, although every honest reading had verified within 15 s of the workload's end. The cause was not traced.

## The simulator

- 120 generated schedules of jams, blackouts and outages compared d2d9b7b9 with the fixes for fast sensors. Skipped samples fell by 0.4% to 1.8% for each firmware.
  Only firmware 0.2.0 on a corrupting radio lost readings, in the same six schedules on both.
- 412 generated schedules had captured members, thieves, outages, lost seal files or replacements. Nine failed, all among the 22 with several replacements during a jam; that shape was not generated further.
  Six had a `settle_timeout` of 10 minutes that ended while the replacements waited for each other, and pass with 45. Three showed the first bug below.

## Bugs found

| Bug | Since | Scenario |
|---|---|---|
| Replacing an honest member beside two withholding ones leaves the cell without a quorum. It also shows on real processes | 0.5.0 or earlier | `replacement-beside-withholding-members` |
| The replica lacks a tainted row of a forking thief that `query` shows | d2d9b7b9 or earlier | `replica-lacks-fork` |

Both are known issues now. A thief's frames in a spool also delayed the replacement of an honest station by over a minute.
