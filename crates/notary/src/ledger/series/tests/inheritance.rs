//! A successor in slot 0, driven with blocks that are tagged for its predecessor.

use pastnet_evidence::Inheritance;

use super::*;

const EARLIER_SECRET: [u8; 32] = [8; 32];
/// The range ends with the timestamp of index 20.
const TERMS: Inheritance = Inheritance {
    from_ms: START_MS,
    until_ms: START_MS + 20 * PERIOD_MS,
    delay_ms: 60_000,
};
const EARLIER: Option<[u8; 32]> = Some(EARLIER_SECRET);
const OWN: Option<[u8; 32]> = Some(SECRET);

/// Returns the successor in a cell whose first `slot_count` slots have inherited a secret.
fn create_successor(slot_count: u8) -> Ledger {
    let (mut ledger, timestamps) = (create_ledger(), TERMS.from_ms..TERMS.until_ms);
    ledger.set_inherited_state(InheritedState {
        terms: Some(TERMS),
        slot_ranges: Vec::from_iter((0..slot_count).map(|it| (SlotId(it), timestamps.clone()))),
        secrets: vec![EarlierSecret {
            generation: 1,
            secret: SlotSecret(EARLIER_SECRET),
            timestamps,
            delay_ms: TERMS.delay_ms,
        }],
    });
    ledger.require_key_proof(SENSOR);
    ledger
}

/// Returns the window from `first_index` on, whose readings have `value` and a tag of each of `secrets`.
fn create_tagged_window(first_index: u32, value: i64, secrets: [Option<[u8; 32]>; 3]) -> Vec<Row> {
    let samples = [0, 1, 2].map(|offset| get_sample(first_index + offset));
    let mut blocks = create_window(&samples.map(|it| (it.0, it.1, value)), SlotId(1));
    let compute_tag = |(block, secret): (&Row, Option<[u8; 32]>)| {
        (SlotSecret(secret?).derive_cursor(SENSOR)).compute_tag(0, SENSOR, &block.reading())
    };
    let tags = blocks.iter().zip(secrets).filter_map(compute_tag);
    let mut witnesses = blocks[2].witnesses().unwrap().to_vec();
    witnesses[..8].copy_from_slice(&tags.fold(0, |sum, tag| sum ^ tag).to_le_bytes()[..8]);
    blocks[2] = Row::new(blocks[2].reading(), Some(&witnesses), blocks[2].source, 0);
    blocks
}

/// Evaluates the deferred windows at `wall_ms`, and returns the new vouches.
fn take_vouches_at(ledger: &mut Ledger, wall_ms: u64) -> Vec<(u32, u64)> {
    ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    ledger.vouch_changed_windows(wall_ms);
    take_vouches(ledger)
}

fn take_indices(ledger: &mut Ledger) -> Vec<u32> {
    Vec::from_iter(take_vouches(ledger).into_iter().map(|(index, _)| index))
}

#[test]
fn inherited_vouch_waits_for_its_delay_and_states_it() {
    let mut ledger = create_successor(7);
    deliver(
        &mut ledger,
        &create_tagged_window(1, 1, [EARLIER; 3]),
        START_MS + 30_000,
    );
    assert_eq!(take_vouches_at(&mut ledger, START_MS + 69_999), []);
    assert_eq!(take_vouches_at(&mut ledger, START_MS + 70_000), [(1, 70)]);
    assert_eq!(
        take_vouches_at(&mut ledger, START_MS + 95_000),
        [(2, 80), (3, 90)]
    );
    assert_eq!(ledger.list_key_proofs(), []);
}

#[test]
fn inherited_vouch_waits_until_the_successors_would_complete_the_certificate() {
    let (mut ledger, wall_ms) = (create_successor(3), START_MS + 100_000);
    let blocks = create_tagged_window(1, 1, [EARLIER; 3]);
    deliver(&mut ledger, &blocks, wall_ms);
    for signer in [1, 2, 3] {
        add_peer_testimony(&mut ledger, &blocks, signer, wall_ms);
    }
    assert_eq!(take_vouches(&mut ledger), []);
    add_peer_testimony(&mut ledger, &blocks, 4, wall_ms);
    assert_eq!(take_indices(&mut ledger), [1, 2, 3]);
}

#[test]
fn inherited_secret_ends_with_its_range_its_erasure_and_the_key_proof() {
    let wall_ms = START_MS + 900_000;
    let mut ledger = create_successor(7);
    deliver(
        &mut ledger,
        &create_tagged_window(19, 1, [EARLIER; 3]),
        wall_ms,
    );
    assert_eq!(take_indices(&mut ledger), [19]);
    ledger.restore_key_proofs(&[(SENSOR, (START_MS / 1000) as u32 + 55)]);
    deliver(
        &mut ledger,
        &create_tagged_window(4, 1, [EARLIER; 3]),
        wall_ms,
    );
    assert_eq!(take_indices(&mut ledger), [4, 5]);
    ledger.erase_inherited_secrets();
    deliver(
        &mut ledger,
        &create_tagged_window(1, 1, [EARLIER; 3]),
        wall_ms,
    );
    assert_eq!(take_vouches(&mut ledger), []);
}

#[test]
fn inherited_secret_from_a_rekey_message_needs_its_own_key_proof() {
    let (mut ledger, wall_ms) = (create_successor(7), START_MS + 900_000);
    ledger.require_inherited_key_proof(SENSOR, 1);
    deliver(
        &mut ledger,
        &create_tagged_window(1, 1, [EARLIER; 3]),
        wall_ms,
    );
    assert_eq!(take_vouches(&mut ledger), []);
    assert_eq!(ledger.list_unproven_sensors(1, START_MS), [SENSOR]);
    ledger.add_inherited_key_proofs(1, &[(SENSOR, (START_MS / 1000) as u32 + 15)]);
    ledger.vouch_changed_windows(wall_ms);
    assert_eq!(take_indices(&mut ledger), [2, 3]);
}

#[test]
fn only_prompt_testimony_restores_the_key_proof() {
    for (delay_s, is_restored) in [(59, true), (60, false)] {
        let (mut ledger, received_s) =
            (create_successor(7), (START_MS / 1000) as u32 + 10 + delay_s);
        let leaf = encode_leaf(&create_tagged_window(1, 1, [EARLIER; 3])[..1], received_s);
        let scope = SignerScope {
            slot: SlotId(0),
            timestamps: 0..u64::MAX,
            earliest_s: 0,
            is_own: true,
            is_trusted: true,
            exposures: Vec::new(),
        };
        let leaves = [LeafRef::parse(&leaf).unwrap()];
        ledger.apply_leaves(&leaves, &scope, 0, true, Arrival::default());
        assert_eq!(!ledger.list_key_proofs().is_empty(), is_restored);
    }
}

#[test]
fn window_with_a_rekeying_is_vouched_for_where_it_has_tags() {
    for (secrets, expected_indices) in [
        ([EARLIER, OWN, OWN], vec![1, 2, 3]),
        ([EARLIER, EARLIER, OWN], vec![1, 2, 3]),
        ([EARLIER, None, OWN], vec![1, 3]),
        ([EARLIER, None, None], vec![1]),
        ([None, OWN, OWN], vec![2, 3]),
        ([OWN, EARLIER, EARLIER], vec![]),
        ([EARLIER, Some([9; 32]), OWN], vec![]),
    ] {
        let (mut ledger, wall_ms) = (create_successor(7), START_MS + 100_000);
        let blocks = create_tagged_window(1, 1, secrets);
        deliver(&mut ledger, &create_junk(1..=3, 9, SlotId(2)), wall_ms);
        deliver(&mut ledger, &blocks, wall_ms);
        for signer in [1, 2, 3] {
            add_peer_testimony(&mut ledger, &blocks, signer, wall_ms);
        }
        assert_eq!(take_indices(&mut ledger), expected_indices, "{secrets:?}");
    }
}

#[test]
fn inherited_secret_keeps_the_order_and_proves_no_fork() {
    for secrets in [EARLIER, OWN] {
        let (mut ledger, wall_ms) = (create_successor(7), START_MS + 100_000);
        deliver(
            &mut ledger,
            &create_tagged_window(1, 1, [EARLIER; 3]),
            wall_ms,
        );
        assert_eq!(take_indices(&mut ledger), [1, 2, 3]);
        let mut fork = create_tagged_window(1, 2, [secrets; 3]);
        fork.iter_mut()
            .for_each(|block| block.source = Source::Origin(SlotId(2)));
        deliver(&mut ledger, &fork, wall_ms);
        assert_eq!(take_vouches(&mut ledger), []);
        let suspects = ledger.state.alarms.suspects.values().flatten();
        assert!(
            suspects
                .flat_map(|it| &it.rows)
                .all(|(_, conflict_ms)| conflict_ms.is_none())
        );
    }
}

#[test]
fn run_under_an_inherited_secret_is_vouched_for_within_its_range_after_its_delay() {
    let mut ledger = create_successor(7);
    let bytes = runs::encode_run(&[1, 10, 25].map(get_sample), EARLIER_SECRET);
    runs::deliver_run(&mut ledger, &bytes, 1, START_MS + 250_000);
    assert_eq!(take_indices(&mut ledger), [1, 10]);
    let bytes = runs::encode_run(&[19].map(get_sample), EARLIER_SECRET);
    runs::deliver_run(&mut ledger, &bytes, 1, START_MS + 200_000);
    assert_eq!(take_vouches(&mut ledger), []);
    assert_eq!(
        take_vouches_at(&mut ledger, START_MS + 260_000),
        [(19, 250)]
    );
}
