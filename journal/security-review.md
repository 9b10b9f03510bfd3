# Review of the cryptography and the protocol

A model that wrote none of the code read the protocol, sensor, evidence, exhibit, notary, client, transport and segment code
against the documents and the invariants. It asked of each message what one captured party gains by sending it, as often and
as large as it likes.

## The second verifier

`verifier/verify_exhibit.py` was written from the two format pages before any Rust source was opened. Its first run gave the
expected exit code on all 71 generated exhibits, so the pages sufficed. They needed small additions: what `+` means on byte
strings, the order of an audit path, which fields are base64, the limits that make a record malformed, the clock of an invalid
payload, and which checks are not repeated under newer records. The rules marked E2 and E3 below were added to both verifiers
later, so for those the two are not independent.

## Findings

None of the findings was in a primitive or a byte format. Most were in what a limit leaves out, or in what an honest answer
can be made to mean.

| | Finding | Fix | Test |
|---|---|---|---|
| S1 | One captured notary could backdate genuine readings. A clock synchronization frame was predictable, and only the origin checks link tags, so the origin could collect real shares while the sensor was off and answer its next start with that old time. The readings then verified with a clock error of 4 s. | Only the ack of a frame with an unpredictable challenge sets or upper-bounds the clock | `acks_collected_in_advance_do_not_move_the_clock_back` |
| T1 | Any captured station could stall another or exhaust its memory. A peer's share of the event loop was 64 KiB of input, which holds 2,000 requests for 4 MiB each. | The share is 2 ms | `expensive_messages_of_one_peer_are_taken_one_per_round` |
| N1 | One notary could keep chosen readings from ever verifying. Testimony created candidates with no limit per index, and 41 for each of three indices exceeded the window search. | The search ignores the bare testimony of a signer that equivocates | `equivocating_testimony_does_not_exhaust_the_window_search` |
| N1b | Two notaries could do the same for `window_length` 6 and 7, within their allowances: 19^4 exceeds 2^16. | The limit is 2^17 | `searches_the_longest_window_with_the_forgeries_of_two_notaries` |
| N2 | One notary could fill every member's disk with excerpts that each lowered its own receive time by a second. Excerpts bypassed the allowance. | Only a write-back that improves a certificate bypasses it | `excerpts_beyond_the_signers_allowance_are_not_logged` |
| N3 | One excerpt that readers accept and notaries do not voided a whole write-back, and the reader counted the honest stations as failed. | Such an excerpt is skipped | `unusable_excerpt_does_not_void_a_write_back` |
| N4 | A station stored a revoked operator's record and then refused it. | It is not stored | `record_of_a_revoked_operator_is_not_stored` |
| N5 | A captured origin with a stolen sensor could stop a cell certifying for 180 days. It showed valid witnesses to one honest notary alone, whose testimony then spent its allowance at every peer. | A notary limits its own uncertified vouches | `vouches_that_never_certify_stop_below_the_signer_allowance_and_spare_other_sensors` |
| R1 | One message of 100,000 forged records cost as many signature checks. | An insert stops at 256 rejections | `insert_stops_checking_after_many_rejections` |
| E1 | `report.html` could say anything, although it is what an expert reads first. | `verify` renders it again and compares bytes | `changed_report_is_rejected` |
| E2 | The keys of `q` retired stations gave an emptied exhibit exit code 0, even with the current registry. | Summaries under retired keys do not prove completeness | Case `emptied-by-retired-stations` |
| E3 | A page boundary between the two sides of a fork showed both as verified, in a dishonest cell. | Verified indices must ascend across pages | Case `conflict-across-pages` |
| E4 | Genuine summaries from before a day, placed between fresh pages, made that day a proven gap. No key was needed. | Each sensor has a "complete until" time, where the gap search ends | `early_summaries_prove_no_gap_and_fail_the_required_coverage` |
| O1 | A captured station could block its own replacement by signing more statements than the command would download. | The list is capped, seals first | `floods_do_not_displace_corroborated_roots` |
| O2 | Revoking an operator key retained records by their date, which the thief chooses. | The command lists the records and takes `--void` | |

The tests of N1 to N4 failed before their fixes. The others were found by reading, and their tests came with the fixes.

## Choices

**The report.** Comparing bytes freezes the wording, the style sheet and the plots for exhibit version 1. A version number for
the report alone would not help, since a forger would state an unknown one. Leaving the report out of the exhibit would leave
the expert with no printable page. The golden exhibit's report was regenerated once, before any release.

**Narrowed ranges.** The first idea was to report when the summaries cover more than the claimed range. That detects nothing,
because the maker can simply query a narrower range. Only the recipient knows what is in dispute, so `verify` takes `--sensor`,
`--from` and `--to`, and its last line says that it proves nothing beyond the printed ranges.

**Retired keys.** Trusting a retired station's summary up to the hour of its retirement would spare genuine exhibits from that
hour. But a station that is switched off keeps exactly that hour's key, so the rule starts at `retirement_period`. The cost is
exit code 3 for an exhibit made in the last hour before three of its five signers were replaced.

## Checked without a finding

- Domain separation: every signed or keyed hash starts with its own label or purpose byte, and has at most one field of
  variable length that no length precedes. Station statements, summaries and records cover the root fingerprint.
- Shares and link tags are compared in constant time. A notary compares witnesses with ordinary integer comparisons and a
  `BTreeMap`. That runs in a batch on a timer, apart from the sender's message, and each guess costs a stored candidate.
- Replay: frames are idempotent, shares cover the frame's digest, summaries cover the reader's nonce, rekey messages apply to
  one epoch, and TLS resumption is off.
- Erasure: chain states are overwritten in place and zeroized on drop, the previous signer file and sensor state are
  overwritten, and the systemd unit disables core dumps and swap. Hash states on the stack are not erased.

## Fuzzing

No target found a crash. The parser targets ran for 200 s each: 39 million inputs for `radio`, 13 million for `backhaul`,
4 million for `segment`, 2.7 million for `secret_state`, 1.8 million for `exhibit` and 200,000 for `log`. `node` ran 13,600 action
sequences in its final form, on six processes for 240 s. It starts seven nodes for each input, so it manages about ten a second.

Its first versions looked clean and tested little. libFuzzer's length control kept inputs at 6 bytes, and zero bytes, the most
common, meant an invalid payload sent to no station. A planted panic, on testimony for index 2^32 - 1, showed this: three runs
of 100 s missed it, the last of them after those corrections. The corpus of the 240 s run does trigger it. So the 10 s run in CI
shows only that `node` works, and a real search needs many minutes.

## Left as limits

[The threat model](../docs/internals/threat-model.md#limits) states these. A thief can fake the latest signature of a station that was
off. A stolen operator key can exhaust stations with records, and voided ones are still replicated, because a station that
refused them would never match its peers' lists. Decoding can multiply a message's size in memory.

## Second review: the changes after 0.1.0

Another model instance that wrote none of them read the source changes since `56d91fa` in the notary, evidence, admin, client,
sensor, transport, station and storage crates, about 5,800 lines of diff. It read them; it ran no fuzzer.

| | Finding | Fix | Test |
|---|---|---|---|
| V1 | A window was matched to a plain run by its first row alone. Testimony for a sensor whose definition has not arrived opens a window of length 1, which the real window then overlaps. That one was checked against tags beyond the run, so it was not vouched for, or the slice was out of bounds. No wrong sum can be chosen without the keys. | The run must contain the whole window | `window_that_overlaps_a_shorter_one_is_checked_with_its_own_tags` |
| V2 | Two changes that were each right. A notary retained 4,096 statements per signer, sized for two key periods at the regular interval. Urgent testimony, every second while a slot is down, fills that in about an hour, and a replacement would then not list roots that exhibits carry. | 8,704 | `two_key_periods_of_urgent_testimony_are_retained` |
| V3 | A stale disk and `replace-station` use requests that 0.1.0 does not answer, so both wait in a half-upgraded cell. | Stated in the changelog | |

Both tests failed before their fixes. Checked without a finding:

- A window is vouched for only after `check_window` or `search_window` has matched its witness. A cursor is only a chain
  position, so a wrong one costs hashes and cannot change a tag.
- Bulk admission needs strictly ascending indices. Frames have consecutive ones, and repair and replay pass single blocks.
- A share leaves at once only if the log is clean, and otherwise after the commit. Pacing only moves that commit. A deferred
  peer's bytes are read before the clock, so deferral can only make a receive time later.
- A partial checkpoint repeats what the older files hold, and those are removed after its last commit.
- Short-form testimony is bounded at 65,536 readings before any row is read, and its index arithmetic is checked.
- The fence is durable before its answer, is copied by each checkpoint, and needs a revocation by the root key.
- Raised certificates need more than `k` declared stations and are bounded at 100,000. A redundant certificate is dropped only
  by `mark_sealed`, which keeps an earlier one.
- The TLS change only reorders the key exchange groups.
- Old data: a cell written by the old binary, with seals, a declaration, a replacement and an unsealed log, was killed and started
  with the new one. `query --all` gave the same 7,800 rows, byte for byte, its exhibit verified, and new readings verified.

A captured signer can still displace its own retained statements by signing more. It is then one of the `k`.

## Third review: series records, streamed seals and the allocator

Another model instance that wrote none of them read the code, and reproduced S1, S2 and R1 on seven real stations.

| | Finding | Outcome |
|---|---|---|
| S1 | `replace-sensor` signed a thief's offset again for the new device, so it survived `key revoke --void-from` under an honest signer | The revocation withdraws such copies |
| S2 | Shift A, then B with the same start, then A again: the command reported success and B stayed in force | A superseded rating or shift is signed again |
| S3 | Void records stay in summaries, so about 500,000 records by a stolen operator key leave a sensor `pending` for good. Computed from the message limit, not run | Stated in the threat model |
| S4 | An operator's rating supersedes one by the root key, which that operator cannot withdraw | Stated in the threat model |
| R1 | A revocation voided a withdrawal, and the report showed the shift as never withdrawn. The observatory could store two ratings early and choose later | See [the trial](exhibits.md#a-rated-gauge-read-by-the-other-side) |
| S5 | `Segment::collect` polls its iterator again after `None`, and two callers pass one that is not fused. That can build a short group inside a segment. A proposal then fails the comparison of `leaf_count`, so no such seal is signed | It fuses the iterator |

Checked without a finding:

- No verdict reads a series record. A summary lists all of a sensor's series records with their attestations, the command returns once a quorum
  holds the attestation, and an exhibit below version 4 may not contain such a record.
- A stored time needs `q` endorsements of a time still to come, and an activation cannot name a series record. `k` members can reveal a second
  attestation and so change the stored order; `verify --records` reports that.
- Until its command returns, a record can apply in one answer and not in the next, because readers do not write attestations back.
- A streamed seal is still compared with its statement and, leaf by leaf, with the ledger before it is signed. A group that cannot be decoded is refused.
- The allocator asks mimalloc's page map who owns a block. That lookup accepts any address, and mimalloc removes a page from the map before it
  frees the memory. The relaxed mode flag is sound: it is stored before any system block exists, and never returns to its first value.
- The all-zero `LinkKey` comes only from `Series::default`, whose one caller, `Series::new`, replaces it. Nothing but review keeps a later caller from using it.
