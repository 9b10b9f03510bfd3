# Four regressions of the fixes for captures

**Found by** a tester of [those fixes](../closed-indices.md) (a model instance), on real processes. Each Rust test below was seen to fail without its fix.

## A replacement revoked a station beside two members of 0.6.0, and then failed

**Cause.** The check tolerated `k` refusals, but the collection needs `q` answers of the other `n - 1` members.

**Fix.** If one of those refuses, `q` must answer before the revocation. A captured member that refuses could withhold its list afterwards too, so it blocks no further replacement. It can now
prevent the revocation, with a second member that is captured or down. That would have left the cell without a quorum.

**Test.** `station_is_revoked_only_if_a_quorum_of_other_members_runs_a_release_after_0_6`. The tester's script and its control pass, in one run each.

## The first dated readings lost their proof after a first start without acks

**Cause.** [An undated block has no tags](bug-060-capture-3.md), so its run and its windows have no valid witness, also for the dated readings in them. The test skipped those readings.

**Fix.** The sensor closes the run and distrusts the windows, as after a rekey. The next run has valid witnesses and gets its own ack. Both facts are stored with the ack that proves the time.
Closing blocks would need a stored flag, and an index each.

**Test.** `first_readings_with_a_known_clock_get_valid_witnesses_after_a_first_start_without_acks`. The tester's script passes, in one run.

**Cost.** The runs of the undated readings are sent too. A dated reading that no run retains, because the runs are full, still lacks the witnesses of those windows.

## Replacements in a cell without readings voided earlier exhibits

**Cause.** A replacement now retires the keys from the last testimony on, and members kept the signatures of only two key periods.

**Fix.** They keep up to 1,024 exhibit signatures of 128 earlier periods, in the unused quota. Each was checked while the signer was not revoked. One period for testimony and another for summaries would need no limit,
but changes the record and both verifiers. The limit is a known issue.

**Tests.** `exhibit_signatures_of_erased_keys_are_kept_within_their_limits`, and `tests/known_bugs/exhibits/replacement_voids_earlier_exhibits.py`, which passed in one run.

**Cost.** A signer's file, which each request rewrites, grows by up to 1,024 signatures and 128 key proofs. That was not timed.

## Not fixed: a damaged archived seal stops the proofs of silent sensors

The tester proposed a record that ends the wait once `restore` has sent every readable seal. The damaged seal's indices would then be open again, and a thief could contradict the readings that an exhibit or
another copy has of it. That is [the earlier bug](bug-060-capture-2.md) for one seal. A sound fix needs those indices from another source. It is a known issue.
