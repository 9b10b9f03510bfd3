# Review of the checkers' exemptions

**Problem.** Several rules of the fault tests were relaxed after they failed, each by the author of the test. A model instance that wrote
none of the system compared every exemption with the promises and with the limits in `docs/threat-model.md`.

**Result.** Several exemptions were wider than the limit behind them and are now narrower. One of them hid a real defect: the new bound on
`received_at` failed seed 246926. [seed-runs.md](seed-runs.md) has its cause and its fix.

## The simulator's checker

| Exemption | Verdict | Change |
|---|---|---|
| An unacked block with 12 later readings counted as evicted, which excused its loss and its windows' verdicts | **Too wide.** A buffer holds about ten times that, so a sensor that dropped any unacked block passed | The device records an `evicted` event, and only that excuses a block |
| Any `conflict` of a stolen sensor had a cause | **Too wide** | A forgery must share the index or reverse the order of timestamps |
| A `pending` row was never tested against a declaration | **Too wide.** The promise is `tainted`, not just "not verified" | Tested in every complete answer |
| A declaration or withdrawal applied from 5 s after its ack | Within the promise, but `docs/querying.md` says at once | At once |
| Stability was tested only for the compromise times that a run declared | **Too wide.** The promise covers any time | `received_at` must stay before the first `verified` answer, and before every time under which the row was verified |
| Of rows with one index, timestamp and values, only the best verdict was checked | Justified for uncertified copies, which a captured station can add | The certified row is checked, and a second certified one is a violation |
| With more than `k` declared stations, a verified row could become `unverifiable` for any reason | **Too wide** | Only `notaries_compromised` |
| No verdict is required near the end of a destroyed or isolated sensor, or from a theft on | Justified: stated limits. Durability and stability still apply | |
| None for windows that were open at a recovery, or span `witness_retention` | Justified. The second was missing from the stated limits | Stated |
| None for the first windows of a series that starts above index 0 | Justified: only tests issue such a sensor | |
| A planted reading may have a `received_at` up to 60 s before the theft, if the sensor lived within 2 minutes | Justified: a stated limit | |
| Clock slack of twice the tolerance; keys erased within 60 s; secrecy only without captures | Justified. A captor may disclose what it knows | |
| The generator counts a captor that signs as a lost disk | Justified for liveness. Durability with `k` signing captors and `f - 1` lost disks stays untested | |

## The black-box checker

| Relaxed rule | Verdict | Change |
|---|---|---|
| `received_at` may rise, up to the first `verified` answer and any time under which the row was verified | Justified: no promise makes it monotonic. **The code was weaker than this text:** it used only the declarations in force at the first answer | Every later `verified` answer lowers the bound |
| An uncertified copy may stand beside a certified row | Justified with a captured station or a thief. **Too wide:** it also applied to `record.py`, which captures no station, and any `conflict` of a stolen sensor passed | Copies need a scenario or a theft; a conflict needs a copy or a contradicting forgery |
| In a scenario, a reading need not be acked | Justified for evictions. **Too wide:** every unacked reading could be lost, and excused 6 neighbours on each side | It needs an `evicted` event, and excuses `window_length - 1` neighbours |

A scenario history without `evicted` events, from release 0.1.0, can therefore fail `liveness` in both checkers.

## Other changed tests

| Test | Change | Verdict |
|---|---|---|
| `power_loss_at_each_disk_call_of_a_seal_loses_nothing` | Its window grew by one batch window | **At least as strict.** The seal makes 45 disk calls in one 100 ms step, and the window has those and the calls after them. The test fails without the file's fsync, the directory's fsync, or the log commit before the segment |
| `is_sealed`, while a stolen sensor's device still delivers | Judged after the radio stops | Justified. A thief may delay its own sensor, and the required count is still zero on every station |
| `unsealed_storage_is_flat_over_sixty_intervals…` | Omits the `statements` file | Justified. The file fills for two key periods, which that test does not reach; two other tests bound it by time and by count |
| `announced_segment_without_a_quorum_of_signatures_is_not_stored` | Waits up to 2.7 s for the request instead of a fixed 2 s | Justified. The request is due after 1.5 s and the next maintenance; it is now asserted, and the final assertions are the same |
| `tests/promises/record.py` | Verifies exhibits again under the final registry, and reads around each replacement | Stricter |
| `liveness` after a recovery, seed 1049128 | Only an ack after a rekey ends the exemption | Justified: the earlier ack proves no new keys, and a sensor that is never rekeyed still fails for its unacked readings. **One gap:** on processes the `recovered` event followed the command, so a rekey during the command exempted its sensor for good; in `recovery.toml` the first comes after 8.1 s of a 9 s command. The event now precedes the command. A history from before this change has no `rekeyed` events, so `--check` exempts everything after its recovery |
| `soundness` in `tests/promises/` | A thief's closing blocks can cause a conflict | Justified, and accepted by a second reader; see [promise-check.md](promise-check.md) |
| `stability`, after more than `k` declared stations are withdrawn | Proposed: let `received_at` rise as far as the withdrawal, so that seed 246926 passes | **Rejected.** A seal must not let any compromise time taint a reading that was verified before it. The notary was fixed instead |

The power loss test passes without the `sync_entry` call in `apply_stored_seal`, with torn and with wholly dropped writes. The log still holds
the rows unless a checkpoint falls between the restart and the power loss, and no test builds that case.

## Runs under the narrower rules

| Run | Result |
|---|---|
| Simulator seeds 0 to 11,999, on release 0.1.0 | Only 9938 and 11737 failed, as under the old rules; see [seed-runs.md](seed-runs.md) |
| Seeds 500,000 to 507,999, on `c7603cf` | None failed |
| `basin-everything.toml --simulate`, both checkers | No violation in 8,078,574 rows. 37 evicted readings arrived without an ack |
| `.ci/checks/promises.sh` | No violation; all 21 mutations detected |
| `scripts/check-mutations.sh` | All 6 caught within 150 seeds |

## What no checker could see

Both checkers read with the operator's current registry. Reading the code showed that `query --all` and the gateway asked only the cells in the
*local* registry for their sensors. With a copy from before `add --stations`, the command printed 8 of 16 sensors and exited with 0, a silently
incomplete answer. `Client::refresh_all_scopes` now repeats until it learns no further cell, and
`added_cell_and_sensors_deliver_verified_readings` queries with the old copy. The simulator's readers name their sensors, so it still has no such case.

## Later changes

Each was read by somebody who had not written it, and accepted.

| Change | Why it is as strict |
|---|---|
| 36c843f: a thief's closing blocks can cause a `conflict` | Only at the six indices after that thief's last reading; a new mutation checks the index before them |
| be71ff3: only an ack after a rekey ends a recovery | It differs only for an ack that was sent before the recovery |
| 359f9f5: the `recovered` event precedes the command | Otherwise a rekey during the command exempted its sensor for good |
| 295b046: simulated stations archive conflicts at 1, 20 or 4,096 | It only adds code paths; a quarter keep the default |
| 642de9e: the seal's power loss test compares the segments across the second restart | One more assertion. It is the case that the `sync_entry` paragraph above found untested |
| e9a8796: the simulator reports a stopped receiver as unreachable | One more input; no rule, fault or limit changed |
| 1136291: `fake_acks` also forges negative acks; the directed test kills the origin at each of the seven turns | The three earlier forgeries remain, each in a quarter of the replies instead of a third. The old test passed without the fix |
| 31fe0ea: a scenario wakes at most 256 sensors per call | Acks are recorded sooner, so `durability` covers more. Virtual time does not advance between the calls, and a theft still drives its device first |
| 60c112a, e66d40e: two of the reviewer's failing tests were rewritten with their fixes | The damaged segment must now also stay refused with only `q - 1` sources, and the allowance test reaches the real 64 MiB |
| 886296f: new overload tests | No existing assertion changed |
| a3ad0fe, f404afe: the promise check takes outages from a file, and `record.py` lowers `min_archived_conflicts` | The test for an answer within an outage moved from loading to the rule unchanged, and now also covers scenario histories. Two mutations were added |

## Changes since 928b440

A model instance that wrote none of them read the changes to the tests, scenarios, random schedules, checks and both checkers, and compared
each with the specified behaviour. It found no changed test that hid a present fault of the product. These were weaker than before:

| Change | What could pass | Now |
|---|---|---|
| A final `pending,no_quorum` row is accepted after `witness_retention` or a deadline | A verified reading that stays unreadable, against I6; any row of a declared sensor | Only for a reading that no query verified, with a unit test. A declaration excuses only earlier timestamps |
| An end of service may change a verified row | `unverifiable` for any reason | Only `retired` or `pending` |
| `skip-catch-up` in `mutations.sh` named a file that had moved | The script stopped there | Fixed. That mutation fails 10 of seeds 0 to 399; the other five still match, and were not run |
| `recovery_needs_every_survivor` was removed | A recovery without a survivor's statements | Asserted on the real command |
| The refusal of a revoked member's testimony was tested for readers only | Accepting it from a peer, or blaming that peer | Restored |
| No test had a signature of a future period | It could expire the signer's earlier statements | Restored |
| `urgent-testimony.toml` pinned the former batch window | A regression with the default | Unpinned: p99 42.0 s against the same 43 s |

One narrowing was wrong. Allowing only `pending` while a receive time after the compromise is unsettled failed seed 1664, where the row is
rightly `clock_unknown`. It was reverted.

`statements_file_is_flat_after_two_key_periods` compared the second and third hour's sizes, and failed with 150,814 and 162,966 B. Over twelve
hours the size is a sawtooth between 116,318 and 162,966 B, so the result depended on the checkpoints' phase. The test now compares the peaks
of two three-hour halves. That alone passed with three key periods kept, which the former test caught, so the first peak is also bounded.

These were accepted:

| Change | Why |
|---|---|
| A final query without a quorum counts its readings as `unread`, not `lost`; `losing_every_disk_is_reported` follows | It still violates `liveness`, and `max_lost` counts both |
| Transport tests; a frame header of 2 bytes, not 1 | The header carries the traffic class. The other assertions remain |
| Simulated links: a lost message resets its connection, and both ends learn of it | That is the transport's contract; rates, queues and slow disks are new faults |
| Ack latency runs from the frame that asks for the ack | Specified with cumulative acks. Verification latency still runs from the sample |
| `basin-slow-backhaul.toml` allows 2 s, not 1 s; `slow-relays.toml` and the negative ack test pin a 140 ms window | The default window is 1 s. A slow station adds 2 s, so it still shows. With the default, `slow-relays.toml` has a p99 of 1,256 ms |
| A jam of 20 minutes, not 30; no tests of relay choice | Specified: sampling thins after 20 minutes, and frames are broadcast |
| `pending` after a declaration that may cover the receipt, and `pending,no_quorum` after any verdict | Specified |
| Gateway answers may be 5 s old, and default output omits a fork's refuted side | Specified. `--all-rows` is still checked in full |
| Readings without a cell's time are `clock_unknown`; a query between recovery and restore fails | The former expectations were the faults |
| Tests of archived conflicts, seal renewal and the change feed's open ranges were removed | So were the mechanisms; `loss.rs`, `replacement.rs` and the gateway's `replica.rs` test their successors |
| 2bea303: a thief's closing blocks refute later indices with earlier timestamps | Only for timestamps before that thief's exit; a mutation checks the boundary |
| 513e1ed: the gateway and `query` must agree eventually, not at the first read; the node fuzzer pins a 140 ms window | Late testimony may lower `received_at` between two reads. The test now misses a transient difference, which the black-box check looks for |
| The lost-segments test also deletes the catalog | `loss.rs` deletes only the segments |

Coverage that is still missing:

- The simulator dates an activation in advance, so it lets a verified row become `retired`. Only the black-box check, which runs the real
  command, forbids that.
- The checker does not see each slot's receive time, so it accepts a contested row whose receipts may not straddle the deadline.
- `is_sealed` excludes the readings that a station itself reports as contested, so a station that overcounts them would pass.
- A simulated power loss or partition is reported to both ends at once, and a simulated request fails after 20 s, twice the client's timeout.
- A clock offset of years hits two stations or all, no longer exactly one.

## Changed after the review

These two changes had no second reader.

- The gateway test compares every column with `query` except `received_at`, whose presence it checks. Waiting for equality timed out: the replica keeps a time that
  later testimony has lowered by a second. The replica's own test already made that exception, and `api.md` now states it.
- The node fuzzer waits up to 10 s of simulated time for an ack, instead of 1.1 s, because a sensor's first retransmission comes after 4 s.

# Restored tests, and the rules without vetoes

**Problem.** A comparison of 928b440 with 3d5b9ac found limits that had been loosened after a failure, and exemptions under which a history
with 75 of 90 readings never verified passed. No known failure ran in CI. A model instance that wrote no product code restored them, and
wrote the rules for the new verdicts from the invariants before it read their implementation.

| Restored | Outcome |
|---|---|
| `pending,no_quorum` | A violation in every complete answer. A failed read is one too while a quorum of stations has had no fault, or 60 s after the last one. Both edits of the history are tests of both checkers |
| `is_sealed` | Subtracts no count of contested readings |
| A cell must declare a fork; a verified row must not become `retired`; a cell's declaration must not lapse | Added. The third failed at once, in seeds that replace every station in turn |
| `radio-captured-relays` at 99%, `radio-airtime`, `narrow-links.sh` and the loaded seeds at 99.9% | Restored |
| The default batch window | `slow-relays-defaults.toml`, a second negative ack test, and half of the node fuzzer's inputs |
| A clock offset of years | Hits exactly one station again in odd seeds |
| The second checker on scenario histories | It found at once that `certificate-after-expiry.toml`, which passed the first, turned a verified row `pending` |

One build now holds all mutations, selected by an environment variable. A build for each took 45 s or more. A mutation counts as caught
only by a seed that passes without it. Two first attempts survived: skipping the operator's fetch of a cell's records, which its
registry refresh repeats, and a mutation of the replica that only tests with a cluster reach.

## Wrong guesses in the new rules

Each was corrected before it landed, except the last two, which a second reader checked.

| Guess | What showed it wrong |
|---|---|
| A reading that any answer showed with a certificate must get a verdict | Only a captured station held the last signature. The rule needs the certificate in the final answer too |
| Every update of the follower without a proof is a failure | It reports rows before it can claim completeness. Its errors are now events of their own |
| Only faults of a station make it catch up | A declaration of its peers does too |
| The first whole frame with a block bounds its receipt | Frames also arrive as fragments. The bound ends for a sensor at its first fragment |
| A wiped station catches up in 30 s | On satellite links it did not, so the next wipe exceeded the fault budget. Wipes are 60 s apart |
| Successive replacements end within the usual settling time | One waits ten minutes, as specified, for a sensor that has used its last index |

## Changes by the authors

Each was read by that model instance, and accepted.

| Change | Why it is as strict |
|---|---|
| The tests of vetoes in `evidence/tests/verdicts.rs`, `sealing/verdicts.rs` and `client/tests/reader.rs` | Each became its specified opposite. The test with `> 0` contested readings now needs all seven slots fully sealed |
| The quota test signs times within an hour of its key period | Earlier ones are raised to that bound, and would not change the ledger |
| `retire` waits for the cell's attestation | The least attested time excuses `retired` and the greatest demands it; no time before the submission counts |
| The secret scanner skips witnesses of zeros | They mark a deferred witness |
| `radio-airtime.toml` names its window of 5; `radio-airtime-default.toml` allows 40 B | The first keeps its workload and limits, and the second has the specified limit |
| The default window changed the workload of the regression scenarios, and two passed for that reason | Those that came from seeds now run the firmware of 0.2.0 |
| The ledger keeps 5 rows at the edge of a seal, not 2 | A double window needs them; the count is still exact |
| The sensor's tests run in both ack modes; the negative ack test names the samples that must be acked | Stricter. The latency limits are at or below the former ones |
| The gateway's `received_at` is compared by value | Restored. Only the comparison that fails at once leaves it out, because later testimony may lower it between two reads |
| The tests of catch-up and of forged offers follow the single exchange of sets | A resumed download still repeats only the lost chunk. Forged items now answer real requests, and the tests assert that they were consumed |
| The test of spooled frames became one of deferred frames | So did the mechanism; its counts are exact |
| A total of an exhibit fell by 1,800 m3, and two devices' gaps are tested with parallel meters | Specified: a value is not held past a compromise, and overlapping meters need a declared relation. The figures are exact |
| The checkers take the real windows of readings near a deferred block | Only those readings depend on more blocks, as with any window of that length |
| `bench` accepts a verified reading that was evicted with a custody receipt | Every reading must still be verified exactly as taken |

Three more corrections of the new rules came from 24,000 seeds, and had a second reader.

| Correction | Reason |
|---|---|
| A run lasts 60 s beyond a stolen sensor's last ack, unless it is declared | `missed_alarm` had fired 2 s after the fork was stored |
| A final query is judged by the acks before its start | An isolated sensor gained a relay through a replacement, and its ack arrived during that query |
| With more than `k` declared stations, `verified` may become `received_after_compromise` | I6 excepts that case, and the former rule accepted the same change as `tainted`. No other reason is accepted |

## Changes after 0.3.0

A model instance that wrote none of them compared every test with 15bd3ae. No existing scenario changed its workload, seed or limits.

| Change | Verdict |
|---|---|
| A prompt `retired` counts as timely | Accepted. The deadline rule forbids `verified` there, the reading stays in the denominator, and `retired` without an end of service is a violation |
| The final query waits for the verdicts of withdrawn taints | Accepted. Only the early end of a run moves; its deadline and the rules stay |
| The taint delay ends at a withdrawal | Accepted. No row can be tainted before a station has heard one. A declaration in force still gives `never`, and so does a run without any sample |
| The sensor may send one prompt copy of a request | Accepted. It compared whole frames, which a rekey changes, and now compares digests again |
| Every relay gets the ack of a backlog frame | Stricter on other radios, but on LoRa it passed if the fastest relay always transmitted. A test of that was added |
| Cutting leaves returns no remainder | Accepted. The only caller discarded it, and the kept lengths are still exact |
| The test of merged facts evaluates the combined evidence | Accepted. The merge has no caller, and the verdicts are the same |
| Spooled frames are deferred while a batch queues | Accepted. The origin's window is gone, the relay's has its test, and the counts are now exact |
| With more than `k` declared stations, `verified` may become `late` or `retired` | Accepted. I6 excepts that case. The receive time must have risen, which is new for `received_after_compromise` too, and must miss the deadline. Both checkers test the four wrong cases |
| The window's test moved from the origin to the relay | Accepted. It has the same settling band and the fall to the minimum, and adds the probe |
| The browser tests await the first of the panel's headings | Accepted. The text must still appear, and in the first heading |
| The archive test dates its certificate beside the refuting reading | Its assertions are as strict, but the input now avoids a real limit, which `docs/verdicts.md` states and a test of its own now covers. With more than `k` declared stations, the archive can give `notaries_compromised` where a query of all times gives `conflict`. No invariant applies there, and both are `unverifiable` |
| An uncertified `clock_unknown` row may be followed by `verified` (22e0628) | The former rule was wrong: in seed 13252 one answer has the genuine row, `pending` with a clock error of 16 s, and a captured origin's copy without one. The new rule was weaker than necessary. It also passed a reader that loses or invents a clock error, in runs where nobody can forge a copy. Both checkers now make the exception only if the history's setup says that a station is captured, and only for a row without a clock error. Keying rows on the clock error was rejected: it makes the exception in every run, and for certified rows too |
| That restriction itself (1abda37), read by another instance | Accepted. In both checkers the excepted rows are a subset of the former ones, and the second checker's rule on duplicates now binds every scenario without a capture or a theft. A history without the flag gets the strict rule. The new test fails under the former `rules.py`. The flag is still wider than needed: it covers the whole run, also other cells, the time before the capture, and behaviours that forge nothing |

| Finding | Outcome |
|---|---|
| An exhibit relabelled as version 2 was judged by rules that ignore `keeps_overdue`. `pastnet-verify` accepted 24 `late` rows as `verified`, and the Python verifier did not | Both reject a version below 3 with such a limit or a migration. Whenever a record tightens a rule, the frozen rules must refuse it |
| The same limit under `--records` still made `pastnet-verify` report 24 such rows as changed to `verified` | The frozen rules apply `keeps_overdue`, which no released record has. Two further tests show that version 2 can neither omit a migration that its summaries list, nor hide a backdated amendment from migrated records |
| The mutation `drop-uncertified-seal` still matched, but no longer compiled | Repaired |

## Changes with the ratings

Another model instance that wrote none of them read these.

| Change | Verdict |
|---|---|
| A read that outlasts its partition counts as cut off (0b4d729) | Accepted. Every query that counted before still counts, and both checkers demand `pending` of more answers. `min_cut_off_queries` is easier to meet, but only with reads that began in the partition and heard fewer than `q` stations |
| Rows have columns after `claimed_value` (3c0a52c) | Accepted. The twelve columns are parsed as before. It left the three new ones unchecked; the rule `series` now checks `qualifier` and `corrected_value` |
| All outputs are compared after random ratings and annotations (2c36a5f) | Accepted. The first history draws the same random numbers. Its summaries are compared with `corrected_value`, which it requires to equal `value`. The plots' units are still an exact set, which now includes certified rows without a number |
| The rule `series`, written by this instance and read by the author of the records | Accepted. It only adds checks. The `summary` rule leaves out the derived variable |
| The soak runs on the link profiles (eb53a15) | Accepted. Every profile delays more than the 50 ms that it replaces, and the limits are unchanged |
