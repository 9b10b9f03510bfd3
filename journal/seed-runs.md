# 100,100 simulator seeds

`simulate --seed 0 --count 100100`, split over 26 machines: 273 simulated days.

| Commit | Failed seeds |
|---|---|
| 957919c | 18 |
| 5778319, where a write-back awaits every certified reading | 12 |

None of the 12 reported a wrong `verified` or a lost acked reading as its first violation. They had five causes. The seed numbers
hold for commit 56d91fa only, because any change of timing changes what a seed does.

| Seeds | Violation | Cause | Fix |
|---|---|---|---|
| 9938, 27044, 39412, 46415, 58064, 65406, 86371 | An unsealed `verified` reading is `pending` again | A replacement record omitted a root of the retired station | [station-replacement.md](station-replacement.md) |
| 11737 | A station holds a certified reading outside seals | Its certificate was 1 s earlier than the seal, so pruning kept it. A replacement then voided one signature, which made it equal to the seal | A proposer first drops the certificates that are no earlier than a stored seal |
| 74845 | The same | The station accepted a later certificate of a sealed reading, because a damaged segment failed the lookup. The repair pruned only that segment's readings | The same |
| 65027, 88569 | The same | A stolen sensor's own device was still delivering at the deadline | The checker's rule; see [fault-testing.md](fault-testing.md) |
| 70038 | A reading stays `pending (witness_mismatch)` | During an outage the sensor rotated over 6 origins and 3 relays in lockstep. Its only working relay got only the crashed and the captured origin, so six blocks were never saved | Each relay is tried with every origin; see [tail-latency.md](tail-latency.md) |

## Redundant certificates

The leak of one row was the smaller part. Peers that hold the seal will not sign the reading again, so they refused every proposal of
that station, whatever else it contained. With a different such row on each member, a cell would have stopped sealing.

| Option | Outcome |
|---|---|
| Signers accept a reading that they hold in a seal | Not built. It would put fresh signatures on a seal whose signers may have been declared since |
| Refuse a write-back while a segment is damaged | Not built. It fails reads, and does not cover the replacement |
| Compare with the stored seals before each proposal | Chosen. It covers any cause, and reads a segment only for a sensor with a certificate at a closed index |

A kept certificate that falls below `q` signatures is not covered. It blocks no proposal, and counts as uncertified until it expires.

## Wrong guesses

- **The common factors were no cause.** All four sealing failures have a capture and a declaration, but no declaration mattered, and
  the four had three causes. Printing each ledger's rows once a second separated them in one run.
- **`witness_mismatch` suggested the window search or repair.** The captured origin's forged blocks only supplied the reason. The radio trace
  showed that the genuine blocks never reached a working origin.
- **Scenario files made poor regression tests.** Those of 11737 and 74845 passed without their fix as soon as the sensor's routing
  changed. Each cause has a directed test instead, which fails without its fix.

## Runs after the fixes

| Commit | Seeds | Failed |
|---|---|---|
| b866b3a | 201,500 to 210,499 | 0 |
| ba4f003, with `is_sealed` in every scenario that allows it instead of a quarter | 210,500 to 220,499 | 0 |
| 11902f3 | 220,500 to 240,499 | 0 |
| 2b4f6fb | 240,500 to 255,499 | 1: seed 246926 |
| fd3afc5 | 255,500 to 263,499 | 0 |

## A withdrawal did not restore a sealed receive time

In seed 246926, four of six stations were declared and withdrawn 77 s later. A reading verified before that had its `received_at` from
those four alone. While they were declared, its time was that of the first undeclared signer, 29 s later, and the cell sealed it so.
After the withdrawal the testimony was gone. A sensor declaration dated within those seconds would taint a reading that had been
verified before, against I6.

| Option | Outcome |
|---|---|
| State it as a limit, and exempt it in the checker | Rejected in review: the checker would be weaker |
| Do not seal a time that a declaration has raised | After a real capture, which is never withdrawn, those readings would stay out of the archive for good |
| Delay such seals by some days | The same fault for a later withdrawal, and no simulated run would show it |
| Seal it, and keep the certificate too | Chosen. It first seemed to need a further state of a row and unbounded memory. A raised certificate at a closed index is that state already, and only stations that go on lying after their declaration reach the cap of 100,000 |

# 102,400 seeds after the fixes and the speed work

`simulate --seed 1000000 --count 102400` at commit 27d16be, split over 32 machines: 279 simulated days, 9.9 million honest readings.
One seed failed: in 1049128, two readings taken 20 s after a cell recovery stayed `pending`.

The checker was wrong. A reading verifies after a recovery only if its windows opened under the new keys, and the checker took the first
ack as proof of them. That ack had been sent before the recovery and was delayed on the radio; the sensor was rekeyed 8 s later. Sensors
now record each rekey, and only an ack after one counts. For any other history the rule is the same. With that rule (be71ff3) the same 102,400
seeds all pass.

**Wrong guess.** Valid windows failed at exactly the two restarted slots, so I suspected the new chain cursors. They were not restarted
stations, but the recovery's new ones, with other secrets.

# 102,400 more seeds

`simulate --seed 3000000 --count 102400` at commit 886296f: 276 simulated days. Seed 3055528 failed, on a defect of the reader
(`reader.md`); it is `certificate-after-expiry.toml`. At 99dfd3b and at c75337a all pass, with the checker unchanged.

# Seeds on slow links, with the verdict rules of release 0.2

The schedules gained bandwidth, queues, clones, drift and broadcast reception, and the checker gained the rules of `one-verdict.md`.

| Commit | Seeds | Failed |
|---|---|---|
| fb63222 | 20,000 | 25 |
| a001f5a | 25,000 | 22; 7 of them came from a wrong narrowing of the checker |
| 7eaddea | 100,170 | 44 |
| 3736bb0 | 76,320 | 30: readings that stay `pending` or unsealed, yields under 95%, and 3 with refuted rows in the default output |

Of the 44, no failure was a forged reading that verified, or a lost one. They were:

| Kind | Outcome |
|---|---|
| `late` or `expired` became `verified`; a refuted row stayed `pending` | Fixed; see `one-verdict.md` |
| A station stopped on a missing segment | Fixed |
| A whole cell never sealed again | Two captured slots gave each part of the cell a certificate on another side of a declaration, and each part refused the other's proposals. Such readings are now left out of every second proposal. They stay unsealed themselves, so those seeds still fail |
| A reading stays `pending`; a loaded cell verifies under 95% in time; refuted rows in the default output | Open |

**Wrong guess** for the stalled seals: that two slots refused each other before asking for the missing certificates. Asking first changed nothing.

# Seeds without vetoes, with the follower as the reader

The schedules gained followers, clones, and cells whose disks or stations are lost in turn. The rules are those of `checker-review.md`.

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| 6280811 | 0 to 19,999 | 239 | 218 in the new follower and reader; 20 from a schedule beyond the fault budget; 1 fork with deferred witnesses that was never declared |
| 964c2e7 | 100,000 to 123,999 | 40 | 20 successors that inherited a proof of misbehaviour; 14 timely certificates that the follower never wrote back; 5 wrong rules; 1 starved sensor |
| 01d76ff | 0 to 99,999 | 26 | Listed in `docs/scenarios.md`; 314 simulated days and 17 million honest readings |

The follower's first defects were of one kind: it kept a newer proof beside rows from an evaluation that did not deserve it. That made a
verified row `pending` after any new record, and once omitted an acked reading for 2 ms. Another never reported a sensor's last reading.
No rule saw that until the sweeps had to show every verdict of the final query.

The last 26 were sorted by their histories, and not traced into the code, so their causes in `tests/expected-failures.toml` are symptoms.
The five with a retired sensor look like a fault of the measure: `retired` is the right verdict, and it counts as lost yield. They were
left failing, because excluding those readings would have been a new exemption without a second reader.

**One seed says little about a small scenario.** `radio-captured-relays` has five sensors, so one delayed repair costs 4%. It passed at
964c2e7, and at 01d76ff fails with seed 0 and passes with seeds 1 to 4. `lora-long-range` began to fail between the same commits, so I
suspected their change to how relays forward a backlog. That was wrong: an earlier build also fails one seed of five, only another one.

# Seeds after tracing those 26

[verdicts-without-vetoes.md](verdicts-without-vetoes.md) has the 16 that were faults of the readers. In the five with a retired sensor, every
other reading verified within 60 s and each retired one was shown as such within 60 s. `min_timely_percent` now counts those as timely.

| Build | Fresh seeds | Failed |
|---|---|---|
| Those fixes | 40,000 | 5 |
| The same, a few commits later | about 31,000 | 4 |
| After ea99dcd | about 70,000 | 2 |
| f69d256 | 60,000 | 2 |
| 9b65dbb | 30,000 | 0 |
| After 99d6361 | 45,000 | 0 |
| a5c8edf, with the rule for seed 4551269 | 25,000 | 0 |

Four failures came from the fix itself, two were missed alarms, and one was a cell with three stale members. The others:

| Seeds | Violation | Cause |
|---|---|---|
| 1162773 | A range has no quorum for good | The disks of a quorum failed reads while they listed a retiring station's signatures. The list skipped unreadable seals and was still final, so the replacement voided a seal |
| 3234647 | A follower reports no quorum beside intact stations | Their answers to a request for one record arrived after their summaries had named a second, and counted as withholding it |
| 4595499 | A refuted reading is `pending` for 0.1 s | The follower split a range and narrowed the previous round's listings, which dropped the refuting reading |
| 4551269 | A verified reading is `late` | More than `k` stations were declared, so its time was the first undeclared signer's. I6 allows that. Both checkers now accept a missed deadline in such a cell only if `received_at` has risen |
| 1124253, 2152551 | A reading is pending in the final query | The run ended early, because a `tainted` that had been withdrawn counted as the reading's verdict |

# Seeds 0 to 99,999

| Build | Seeds | Failed |
|---|---|---|
| de95e0b | Of 0 to 99,999 | 93326, a small radio's backlog; see [backlog.md](backlog.md#a-small-radios-backlog). 13252 was a wrong rule; see [checker-review.md](checker-review.md) |
| 21119e0 with the checkers of 1abda37, and a draft of that fix on every radio | 0 to 99,999 | 0, in 314 simulated days with 17 million honest readings |
| The same with the sensor of ccf3b39 | The 1,337 with new firmware on a small radio and the most kinds of faults that cause a backlog, of 20,056 such seeds | 0 |

The full run took 325 to 527 s on each of 16 machines with 8 cores. The reproductions with real processes passed at 21119e0: a taint after wipes, replacements
and restarts, a split reading in three runs, a receipt before the compromise, a cell's declaration in four modes, a backdated amendment in two, and
a restart of 500 sensors. The 30 model checks passed, with 19.7 million states for the cell, 6.2 million for a replacement and 3.7 million for verdicts.

**One seed can stand for a whole scenario.** The schedule of 93326 failed under all of 24 other seeds, so the cause was a rate and no race. Running a failed
seed's file with `--count` tells those apart in a minute, and shows the margin that a fix leaves.

## Repeat at 943ff35

Of seeds 0 to 100,007, only 54033 failed. A reading had been `unverifiable,expired` in the sweeps, and the final query, 2 s after the last sweep, showed it
`pending` with a proof. The guess that the run had ended too early was wrong. A captured station delivered the certificate 5 ms after the page's first
quorum, and the reader wrote back only those that it had at that quorum, so that a live range ends. It now also writes back later certificates
that are over 90 s old, without making its quorum depend on them. That alone did not pass: the second round waited 2.5 s, longer than a page waits for
stragglers. New certificates now start a round at once.

The same build drained `backhaul-outage-45m` in 612 s, over its limit, because the sensor avoided origins that had failed a backlog frame. That change
was reverted after the seed run, and 54033 fails without it too.

## Repeat for release 0.4.0

At 27922e2 and cfddd80, which differ by a refactoring, seeds 0 to 54,999 and 66,000 to 99,999 had one failure: 43713, whose cell never declared a clone.
[automatic-declarations.md](automatic-declarations.md) has the fix, which acts only on a forked sensor. With it, at adceb5d, all seeds up to 99,999 with a theft
and those from 55,000 to 65,999 passed: 39,216 in all. The other 60,784 were not run again.
