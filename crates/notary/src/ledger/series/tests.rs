//! The vouching rules of one slot, driven with blocks that a sensor or its thief can produce.

mod future;
mod holes;
mod inheritance;
mod runs;

use pastnet_evidence::read::{ChangeKind, SensorRange};
use pastnet_evidence::{LeafRef, LeafWriter, Registry, RootFingerprint, WITNESS_MISMATCH};
use pastnet_protocol::{CellId, ClockError, Decimal, Payload, ReadingRef, SlotSecret};

use super::*;
use crate::ledger::*;
use crate::packed::iterate_items;

const START_MS: u64 = 1_800_000_000_000;
const PERIOD_MS: u64 = 10_000;
const SENSOR: SensorId = SensorId::new(CellId(0), 0);
/// Slot 0's windows are the indices 0, 1..=3, 4..=6 and so on.
const LAYOUT: WindowLayout = WindowLayout {
    slot_count: 7,
    window_length: 3,
    witness_length: 8,
};
const SECRET: [u8; 32] = [7; 32];

/// An index, a timestamp and a value.
type Sample = (u32, u64, i64);

fn get_sample(index: u32) -> Sample {
    (index, START_MS + u64::from(index) * PERIOD_MS, 1)
}

fn create_ledger() -> Ledger {
    let rules = Rules {
        cell: CellId(0),
        slot: SlotId(0),
        quorum: Quorum { f: 3, k: 2 },
        clock_tolerance_ms: 2000,
        witness_retention_ms: 86_400_000,
        tenure_start_ms: 0,
        packing_age_ms: 90_000,
    };
    let mut ledger = Ledger::new(
        rules,
        SlotSecret(SECRET),
        &Registry::new(RootFingerprint([0; 32])),
    );
    ledger.series.push(Series::new(
        SENSOR,
        LAYOUT,
        SlotSecret(SECRET).derive_link_key(SENSOR),
    ));
    ledger
}

/// Returns the blocks of one window of slot 0, with its valid witness in the last.
fn create_window(samples: &[Sample], origin: SlotId) -> Vec<Row> {
    create_window_with_error(samples, origin, ClockError::from_ms(4000))
}

fn create_window_with_error(
    samples: &[Sample],
    origin: SlotId,
    clock_error: ClockError,
) -> Vec<Row> {
    let mut sum = 0;
    let create_block = |&(index, timestamp_ms, mantissa): &Sample| {
        let payload =
            Payload::encode(clock_error, 0, &[Some(Decimal { mantissa, scale: 0 })]).unwrap();
        let reading = ReadingRef {
            index,
            timestamp_ms,
            payload: &payload,
        };
        sum ^= SlotSecret(SECRET)
            .derive_cursor(SENSOR)
            .compute_tag(0, SENSOR, &reading)
            .unwrap();
        let mut witnesses = vec![0; LAYOUT.get_witness_bytes(index)];
        if LAYOUT.get_due_slots(index).contains(&0) {
            witnesses[..8].copy_from_slice(&sum.to_le_bytes()[..8]);
        }
        Row::new(reading, Some(&witnesses), Source::Origin(origin), 0)
    };
    samples.iter().map(create_block).collect()
}

fn deliver(ledger: &mut Ledger, blocks: &[Row], wall_ms: u64) -> Admission {
    let mut blocks: Vec<Row> = blocks.to_vec();
    blocks
        .iter_mut()
        .for_each(|block| block.stored_s = (wall_ms / 1000) as u32);
    let admission = ledger.admit_blocks(SENSOR, &mut blocks, Some(1), 0);
    ledger.vouch_changed_windows(wall_ms);
    admission
}

/// Delivers each block of the window at its own timestamp.
fn deliver_promptly(ledger: &mut Ledger, indices: std::ops::RangeInclusive<u32>) {
    for block in create_window(&indices.map(get_sample).collect::<Vec<_>>(), SlotId(1)) {
        assert_eq!(
            deliver(ledger, std::slice::from_ref(&block), block.timestamp_ms),
            Admission::Stored
        );
    }
}

fn take_leaves(ledger: &mut Ledger) -> Vec<u8> {
    let mut leaves = ResolvedLeaves::default();
    ledger.take_vouches(&mut leaves, 0, 0);
    leaves.as_bytes().to_vec()
}

/// Returns the index and receive time, in seconds after the start, of each new vouch.
fn take_vouches(ledger: &mut Ledger) -> Vec<(u32, u64)> {
    let leaves = take_leaves(ledger);
    let entries = iterate_items(&leaves).flat_map(|leaf| LeafRef::parse(leaf).unwrap().iter());
    entries
        .map(|(reading, received_s)| (reading.index, u64::from(received_s) - START_MS / 1000))
        .collect()
}

fn create_started_ledger() -> Ledger {
    let mut ledger = create_ledger();
    deliver_promptly(&mut ledger, 0..=0);
    assert_eq!(take_vouches(&mut ledger), [(0, 0)]);
    ledger
}

fn encode_leaf(blocks: &[Row], received_s: u32) -> Vec<u8> {
    let mut leaf = LeafWriter::new(SENSOR);
    blocks
        .iter()
        .for_each(|block| leaf.push(block.reading(), received_s));
    leaf.finish()
}

#[test]
fn vouches_before_from_ms_stay_unsigned() {
    let (mut ledger, mut leaves) = (create_started_ledger(), ResolvedLeaves::default());
    deliver_promptly(&mut ledger, 1..=3);
    ledger.take_vouches(&mut leaves, get_sample(3).1, 0);
    let entries = iterate_items(leaves.as_bytes()).flat_map(pastnet_evidence::list_leaf_entries);
    assert_eq!(Vec::from_iter(entries.map(|(it, _)| it.index)), [3]);
    assert_eq!(take_vouches(&mut ledger), [(1, 30), (2, 30)]);
    assert!(!ledger.has_unsigned_vouches());
}

#[test]
fn reading_stored_before_its_witness_gets_the_time_of_the_witness() {
    let mut ledger = create_started_ledger();
    deliver_promptly(&mut ledger, 1..=3);
    assert_eq!(take_vouches(&mut ledger), [(1, 30), (2, 30), (3, 30)]);
}

#[test]
fn double_window_is_vouched_for_whichever_half_arrives_last_and_only_if_intact() {
    let mut blocks = create_window(&[4, 5, 6, 7, 8, 9].map(get_sample), SlotId(1));
    blocks[2] = Row::new(
        blocks[2].reading(),
        Some(&[0; 24]),
        Source::Origin(SlotId(1)),
        0,
    );
    let forged = create_window(&[(5, START_MS + 50_000, 2)], SlotId(2));
    for halves in [[&blocks[..3], &blocks[3..]], [&blocks[3..], &blocks[..3]]] {
        let mut ledger = create_ledger();
        deliver(&mut ledger, &forged, START_MS + 100_000);
        for block in halves.concat().chunks(1).filter(|row| row[0].index != 5) {
            deliver(&mut ledger, block, START_MS + 100_000);
        }
        assert_eq!(take_vouches(&mut ledger), []);
        deliver(&mut ledger, &blocks[1..2], START_MS + 101_000);
        let expected_vouches = [4, 5, 6, 7, 8, 9].map(|index| (index, 101));
        assert_eq!(take_vouches(&mut ledger), expected_vouches);
        assert!(ledger.series[0].open_windows.is_empty());
    }
}

#[test]
fn planted_reading_gets_the_time_of_its_late_witness() {
    let mut ledger = create_started_ledger();
    let blocks = create_window(&[1, 2, 3].map(get_sample), SlotId(1));
    deliver(&mut ledger, &blocks[..2], START_MS + 20_000);
    deliver(&mut ledger, &blocks[2..], START_MS + 500_000);
    assert_eq!(take_vouches(&mut ledger), [(1, 500), (2, 500), (3, 500)]);
}

#[test]
fn reading_planted_with_an_invalid_witness_gets_the_time_of_the_valid_one() {
    let mut ledger = create_started_ledger();
    let blocks = create_window(&[1, 2, 3].map(get_sample), SlotId(1));
    deliver(&mut ledger, &blocks[..2], START_MS + 20_000);
    deliver(
        &mut ledger,
        &create_junk(3..=3, 1, SlotId(2)),
        START_MS + 30_000,
    );
    deliver(&mut ledger, &blocks[2..], START_MS + 50_000);
    assert_eq!(take_vouches(&mut ledger), [(1, 50), (2, 50), (3, 50)]);
}

#[test]
fn reading_planted_for_a_silent_sensor_gets_the_time_of_its_witness() {
    let mut ledger = create_started_ledger();
    let blocks = create_window(&[1, 2, 3].map(get_sample), SlotId(1));
    deliver(&mut ledger, &blocks[..2], START_MS + 480_000);
    deliver(&mut ledger, &blocks[2..], START_MS + 500_000);
    assert_eq!(take_vouches(&mut ledger), [(1, 500), (2, 500), (3, 500)]);
}

#[test]
fn altered_reading_is_never_vouched_for_and_does_not_block_the_true_one() {
    let mut ledger = create_started_ledger();
    let blocks = create_window(&[1, 2, 3].map(get_sample), SlotId(1));
    let altered = create_window(&[(2, get_sample(2).1, 99)], SlotId(2));
    deliver(
        &mut ledger,
        &[blocks[0].clone(), blocks[2].clone()],
        START_MS + 30_000,
    );
    deliver(&mut ledger, &altered, START_MS + 30_000);
    assert_eq!(take_vouches(&mut ledger), []);
    deliver(&mut ledger, &blocks[1..2], START_MS + 31_000);
    let leaves = take_leaves(&mut ledger);
    let leaf = LeafRef::parse(iterate_items(&leaves).next().unwrap()).unwrap();
    assert!(
        leaf.iter()
            .map(|(reading, _)| reading)
            .eq(blocks.iter().map(Row::reading))
    );
}

#[test]
fn second_valid_fork_of_a_window_is_not_vouched_for() {
    let mut ledger = create_started_ledger();
    deliver_promptly(&mut ledger, 1..=3);
    take_vouches(&mut ledger);
    let fork = create_window(
        &[1, 2, 3].map(|index| (index, get_sample(index).1, 2)),
        SlotId(2),
    );
    assert_eq!(
        deliver(&mut ledger, &fork, START_MS + 40_000),
        Admission::Stored
    );
    assert_eq!(take_vouches(&mut ledger), []);
}

#[test]
fn valid_window_is_refused_if_its_timestamps_break_the_order() {
    let mut ledger = create_started_ledger();
    deliver_promptly(&mut ledger, 4..=6);
    take_vouches(&mut ledger);
    let later_than_successor = create_window(
        &[1, 2, 3].map(|index| (index, get_sample(5).1, 1)),
        SlotId(1),
    );
    let earlier_than_predecessor = create_window(
        &[7, 8, 9].map(|index| (index, get_sample(5).1, 1)),
        SlotId(1),
    );
    deliver(&mut ledger, &later_than_successor, START_MS + 100_000);
    deliver(&mut ledger, &earlier_than_predecessor, START_MS + 100_000);
    assert_eq!(take_vouches(&mut ledger), []);
}

#[test]
fn window_waits_for_the_clock_but_not_for_a_far_future_timestamp() {
    for (ahead_ms, expected_count) in [(3000, 3), (60_000, 0)] {
        let mut ledger = create_started_ledger();
        deliver(
            &mut ledger,
            &create_window(&[1, 2, 3].map(get_sample), SlotId(1)),
            get_sample(3).1 - ahead_ms,
        );
        assert_eq!(take_vouches(&mut ledger), []);
        ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
        ledger.vouch_changed_windows(get_sample(3).1);
        assert_eq!(take_vouches(&mut ledger).len(), expected_count);
    }
}

#[test]
fn forged_blocks_exhaust_only_their_origins_quota() {
    let mut ledger = create_started_ledger();
    let mut admit_forged_block = |index: u32| {
        let reading = ReadingRef {
            index: 1000 + 3 * index,
            timestamp_ms: START_MS,
            payload: &[0],
        };
        deliver(
            &mut ledger,
            &[Row::new(reading, Some(&[]), Source::Origin(SlotId(2)), 0)],
            START_MS,
        )
    };
    assert_eq!(
        (0..2000)
            .filter(|index| admit_forged_block(*index) == Admission::Stored)
            .count(),
        1024
    );
    assert_eq!(admit_forged_block(0), Admission::Duplicate);
    deliver_promptly(&mut ledger, 1..=3);
    assert_eq!(take_vouches(&mut ledger).len(), 3);
}

#[test]
fn equivocating_testimony_does_not_exhaust_the_window_search() {
    let mut ledger = create_started_ledger();
    let scope = SignerScope {
        exposures: Vec::new(),
        slot: SlotId(6),
        timestamps: 0..u64::MAX,
        earliest_s: 0,
        is_own: false,
        is_trusted: true,
    };
    let arrival = Arrival {
        monotonic_ms: 0,
        stored_s: 0,
    };
    for number in 0..300 {
        let forged = [1, 2, 3].map(|index| (index, get_sample(index).1, 2 + i64::from(number)));
        let testimony = encode_leaf(&create_window(&forged, SlotId(6)), 100);
        ledger.apply_leaves(
            &[LeafRef::parse(&testimony).unwrap()],
            &scope,
            number,
            true,
            arrival,
        );
    }
    deliver_promptly(&mut ledger, 1..=3);
    assert_eq!(take_vouches(&mut ledger).len(), 3);
}

#[test]
fn pruned_readings_still_exclude_forks_and_backdating() {
    let mut ledger = create_started_ledger();
    let sealed = create_window(&(0..=9).map(get_sample).collect::<Vec<_>>(), SlotId(1));
    ledger.mark_sealed(&LeafRef::parse(&encode_leaf(&sealed, 5)).unwrap());
    ledger.prune_sealed();
    assert_eq!(ledger.row_count(), 5);
    let fork = create_window(
        &[4, 5, 6].map(|index| (index, get_sample(index).1, 2)),
        SlotId(2),
    );
    let backdated = create_window(
        &[13, 14, 15].map(|index| (index, get_sample(8).1, 1)),
        SlotId(2),
    );
    deliver(&mut ledger, &fork, START_MS + 200_000);
    deliver(&mut ledger, &backdated, START_MS + 200_000);
    assert_eq!(take_vouches(&mut ledger), []);
    deliver(
        &mut ledger,
        &create_window(&[10, 11, 12].map(get_sample), SlotId(1)),
        START_MS + 200_000,
    );
    assert_eq!(take_vouches(&mut ledger).len(), 3);
}

#[test]
fn newest_timestamp_is_restored_from_a_closed_range_without_rows() {
    let mut ledger = create_ledger();
    let rows = create_window(&[0, 1, 2].map(get_sample), SlotId(1));
    ledger.restore_closed(SENSOR, &[Row::get_span(&rows)], &[]);
    assert_eq!(ledger.series[0].find_newest_timestamp_ms(), get_sample(2).1);
}

#[test]
fn newest_timestamp_is_not_that_of_a_closing_block() {
    let mut ledger = create_ledger();
    let mut rows = create_window(&(0..=6).map(get_sample).collect::<Vec<_>>(), SlotId(1));
    let payload = Payload::encode(ClockError::from_ms(4000), 0, &[]).unwrap();
    for index in 7..=9 {
        let reading = ReadingRef {
            index,
            timestamp_ms: get_sample(7).1 - 1,
            payload: &payload,
        };
        rows.push(Row::new(reading, None, Source::Origin(SlotId(1)), 0));
    }
    ledger.mark_sealed(&LeafRef::parse(&encode_leaf(&rows, 5)).unwrap());
    ledger.prune_sealed();
    assert_eq!(ledger.series[0].find_newest_timestamp_ms(), get_sample(6).1);
}

#[test]
fn reading_before_the_closing_blocks_of_a_long_window_outlives_a_seal() {
    let payload = Payload::encode(ClockError::from_ms(4000), 0, &[]).unwrap();
    for (window_length, closing_count) in [(4, 3), (5, 4), (5, 5), (7, 6)] {
        let create_sealed_ledger = |rows: &[Row]| {
            let mut ledger = create_ledger();
            ledger.series[0].layout.window_length = window_length;
            ledger.mark_sealed(&LeafRef::parse(&encode_leaf(rows, 5)).unwrap());
            ledger.prune_sealed();
            ledger
        };
        let mut rows = create_window(&(0..=6).map(get_sample).collect::<Vec<_>>(), SlotId(1));
        for index in 7..7 + closing_count {
            let reading = ReadingRef {
                index,
                timestamp_ms: get_sample(7).1 - 1,
                payload: &payload,
            };
            rows.push(Row::new(reading, None, Source::Origin(SlotId(1)), 0));
        }
        let ledger = create_sealed_ledger(&rows);
        // A checkpoint has only the remaining rows.
        let restored = create_sealed_ledger(&ledger.series[0].rows);
        for series in [&ledger.series[0], &restored.series[0]] {
            assert_eq!(series.find_newest_timestamp_ms(), get_sample(6).1);
            assert!(series.rows.len() <= usize::from(window_length) + 1);
        }
    }
}

#[test]
fn certificate_with_an_earlier_time_outlives_a_seal() {
    let mut ledger = create_ledger();
    let blocks = create_window(&[get_sample(0)], SlotId(1));
    let testimony = encode_leaf(&blocks, 100);
    for slot in 1..=5 {
        let scope = SignerScope {
            exposures: Vec::new(),
            slot: SlotId(slot),
            timestamps: 0..u64::MAX,
            earliest_s: 0,
            is_own: false,
            is_trusted: true,
        };
        let arrival = Arrival {
            monotonic_ms: 0,
            stored_s: 0,
        };
        ledger.apply_leaves(
            &[LeafRef::parse(&testimony).unwrap()],
            &scope,
            slot.into(),
            true,
            arrival,
        );
    }
    for (sealed_s, expected_count) in [(101, 1), (100, 0)] {
        ledger.mark_sealed(&LeafRef::parse(&encode_leaf(&blocks, sealed_s)).unwrap());
        ledger.prune_sealed();
        assert_eq!(ledger.certified_count(), expected_count);
        assert_eq!(ledger.list_needed_evidence().len(), 5 * expected_count);
        // A follower may have only the first seal.
        ledger.close_change_batch();
        let changes = ledger.change_log().list_changes(0);
        assert!((changes.iter()).any(|change| change.kind == ChangeKind::Revised));
    }
}

#[test]
fn short_form_testimony_rebuilds_the_same_leaves() {
    let mut ledger = create_started_ledger();
    deliver_promptly(&mut ledger, 1..=3);
    deliver(
        &mut ledger,
        &create_window(&[7, 8, 9].map(get_sample), SlotId(1)),
        START_MS + 300_000,
    );
    let leaves = take_leaves(&mut ledger);
    let compact = encode_compact_leaves(iterate_items(&leaves));
    let mut rebuilt = ResolvedLeaves::default();
    assert_eq!(ledger.rebuild_leaves(&compact, &mut rebuilt), Some(()));
    assert_eq!(rebuilt.as_bytes(), leaves);
    assert_eq!(create_ledger().rebuild_leaves(&compact, &mut rebuilt), None);
    let repeated_sensor = [&compact[..], &compact].concat();
    assert_eq!(ledger.rebuild_leaves(&repeated_sensor, &mut rebuilt), None);
}

#[test]
fn packed_rows_keep_their_certificates_and_exclude_forks() {
    let mut ledger = create_ledger();
    let blocks = create_window(&(0..60).map(get_sample).collect::<Vec<_>>(), SlotId(1));
    let arrival = Arrival {
        monotonic_ms: 0,
        stored_s: 0,
    };
    let testify = |ledger: &mut Ledger, slot: SlotId, blocks: &[Row], received_s| {
        let scope = SignerScope {
            exposures: Vec::new(),
            slot,
            timestamps: 0..u64::MAX,
            earliest_s: 0,
            is_own: false,
            is_trusted: true,
        };
        let leaf = encode_leaf(blocks, received_s);
        ledger.apply_leaves(
            &[LeafRef::parse(&leaf).unwrap()],
            &scope,
            slot.0.into(),
            true,
            arrival,
        )
    };
    for slot in 1..=5 {
        testify(&mut ledger, SlotId(slot), &blocks, 1000 * u32::from(slot));
    }
    let everything = SensorRange {
        sensor: SENSOR,
        from_ms: 0,
        to_ms: u64::MAX,
    };
    assert!(ledger.series[0].has_packed_rows(30, 30));
    assert_eq!(ledger.list_unsealed(everything), encode_leaf(&blocks, 3000));
    assert!(!testify(&mut ledger, SlotId(3), &blocks, 3000));
    assert!(testify(&mut ledger, SlotId(6), &blocks, 1500));
    assert_eq!(ledger.list_unsealed(everything), encode_leaf(&blocks, 2000));

    ledger.series[0].packing_due_ms = 0;
    ledger.series[0].pack_rows_if_due(&ledger.state.rules);
    assert!(ledger.series[0].has_packed_rows(30, 30));
    let fork = create_window(
        &[28, 29, 30].map(|index| (index, get_sample(index).1, 2)),
        SlotId(2),
    );
    deliver(&mut ledger, &fork, START_MS + 700_000);
    assert_eq!(take_vouches(&mut ledger), []);

    ledger.mark_sealed(&LeafRef::parse(&encode_leaf(&blocks, 2000)).unwrap());
    ledger.prune_sealed();
    assert_eq!(
        (ledger.certified_count(), ledger.row_count()),
        (0, 5 + fork.len())
    );
}

#[test]
fn seals_applied_during_catch_up_leave_constant_state() {
    let mut ledger = create_ledger();
    for first_index in (0..10_000).step_by(100) {
        let mut leaf = LeafWriter::new(SENSOR);
        for (index, timestamp_ms, _) in (first_index..first_index + 100).map(get_sample) {
            leaf.push(
                ReadingRef {
                    index,
                    timestamp_ms,
                    payload: &[0],
                },
                9,
            );
        }
        ledger.mark_sealed(&LeafRef::parse(&leaf.finish()).unwrap());
        ledger.prune_sealed();
    }
    let series = &ledger.series[0];
    assert_eq!(
        (
            series.closed.as_slice().len(),
            series.rows.len(),
            series.open_windows.len()
        ),
        (1, 5, 2)
    );
}

#[test]
fn vouches_that_never_certify_stop_below_the_signer_quota_and_spare_other_sensors() {
    let mut ledger = create_started_ledger();
    let mut cursor = SlotSecret(SECRET).derive_cursor(SENSOR);
    let template = create_window(&[get_sample(0)], SlotId(1)).remove(0);
    let mut sum = 0;
    for index in 1..300_000 {
        let reading = ReadingRef {
            index,
            // Each timestamp stays below the limit of its indices.
            timestamp_ms: START_MS + u64::from(index) / 1000,
            ..template.reading()
        };
        sum ^= cursor.compute_tag(0, SENSOR, &reading).unwrap();
        let mut witnesses = vec![0; LAYOUT.get_witness_bytes(index)];
        if LAYOUT.get_due_slots(index).contains(&0) {
            witnesses[..8].copy_from_slice(&std::mem::take(&mut sum).to_le_bytes()[..8]);
        }
        let mut blocks = vec![Row::new(
            reading,
            Some(&witnesses),
            Source::Origin(SlotId(2)),
            1,
        )];
        blocks[0].stored_s = (START_MS / 1000) as u32;
        if ledger.admit_blocks(SENSOR, &mut blocks, Some(1), 0) == Admission::Refused {
            break;
        }
        if index % 600 == 0 {
            ledger.vouch_changed_windows(reading.timestamp_ms);
        }
    }
    assert!((98_304..98_308).contains(&ledger.state.counters.vouched_readings));
    assert!(ledger.state.quotas.has_vouch_capacity(&Default::default()));
}

/// Testimony can create a row before the sensor's definition gives the window length.
#[test]
fn window_that_overlaps_a_shorter_one_is_checked_with_its_own_tags() {
    let mut ledger = create_started_ledger();
    let blocks = create_window(&[1, 2, 3].map(get_sample), SlotId(1));
    let bare_row = Row::new(blocks[0].reading(), None, Source::Repair(SlotId(1)), 0);
    ledger.series[0].layout.window_length = 1;
    deliver(&mut ledger, &[bare_row], blocks[0].timestamp_ms);
    ledger.series[0].layout = LAYOUT;
    deliver(&mut ledger, &blocks, blocks[2].timestamp_ms);
    assert_eq!(take_vouches(&mut ledger), [(1, 30), (2, 30), (3, 30)]);
}

#[test]
fn junk_of_a_refuted_origin_causes_no_early_repair_and_loses_the_rebuild() {
    let forge = |indices: std::ops::RangeInclusive<u32>| {
        let samples = indices.map(|index| (index, START_MS, 9));
        let mut blocks = create_window(&samples.collect::<Vec<_>>(), SlotId(6));
        for block in &mut blocks {
            let witnesses = vec![1; LAYOUT.get_witness_bytes(block.index)];
            *block = Row::new(block.reading(), Some(&witnesses), block.source, 0);
        }
        blocks
    };
    let list_repairs = |ledger: &mut Ledger, monotonic_ms| {
        let mut budget = RepairBudget::default();
        budget.credit = 100;
        let repairs = ledger
            .collect_repairs(monotonic_ms, 1000, (100, &mut budget))
            .into_iter();
        Vec::from_iter(repairs.map(|(range, asks_all)| (range.first_index, asks_all)))
    };
    let mut ledger = create_started_ledger();
    ledger.series[0].sample_period_ms = PERIOD_MS;
    assert_eq!(list_repairs(&mut ledger, 0), []);
    deliver(&mut ledger, &forge(1..=9), START_MS);
    deliver_promptly(&mut ledger, 1..=3);
    let genuine = create_window(&[get_sample(4)], SlotId(1));
    deliver(&mut ledger, &genuine, START_MS + 40_000);
    assert_eq!(list_repairs(&mut ledger, 12_000), []);
    assert_eq!(list_repairs(&mut ledger, 13_000), [(4, false)]);
    assert_eq!(list_repairs(&mut ledger, 104_000), [(4, true), (7, false)]);

    let leaf = encode_leaf(&genuine, (START_MS / 1000) as u32 + 40);
    let compact = encode_compact_leaves([&leaf[..]]);
    let mut leaves = ResolvedLeaves::default();
    ledger.rebuild_leaves(&compact, &mut leaves).unwrap();
    assert_eq!(iterate_items(leaves.as_bytes()).next(), Some(&leaf[..]));
}

#[test]
fn origin_of_a_vouched_window_can_deliver_the_other_branch_once() {
    let mut ledger = create_started_ledger();
    deliver_promptly(&mut ledger, 1..=3);
    for (value, expected) in [(2, Admission::Stored), (3, Admission::Refused)] {
        let fork = create_window(
            &[1, 2, 3].map(|index| (index, get_sample(index).1, value)),
            SlotId(1),
        );
        assert_eq!(deliver(&mut ledger, &fork, START_MS + 40_000), expected);
    }
    assert!(!ledger.state.alarms.suspects.is_empty());
}

#[test]
fn conflicts_in_an_uncertified_seal_still_complete_their_window() {
    let mut ledger = create_started_ledger();
    let sealed = create_window(&(0..=29).map(get_sample).collect::<Vec<_>>(), SlotId(1));
    ledger.mark_sealed(&LeafRef::parse(&encode_leaf(&sealed, 5)).unwrap());
    ledger.prune_sealed();
    let fork = create_window(
        &[4, 5, 6].map(|index| (index, get_sample(index).1, 2)),
        SlotId(2),
    );
    deliver(&mut ledger, &fork[1..], START_MS + 300_000);
    ledger
        .mark_in_uncertified_seal(&LeafRef::parse(&encode_leaf(&fork[1..], UNCERTIFIED)).unwrap());
    ledger.prune_sealed();
    assert!(ledger.state.alarms.suspects.is_empty());
    deliver(&mut ledger, &fork[..1], START_MS + 400_000);
    assert!(!ledger.state.alarms.suspects.is_empty());
}

#[test]
fn refill_logs_a_refuted_reading_whose_seal_precedes_the_certified_one() {
    let mut ledger = create_started_ledger();
    let time_ms = get_sample(5).1;
    let forged = create_window(&[(5, time_ms, 2)], SlotId(2));
    ledger.mark_in_uncertified_seal(&LeafRef::parse(&encode_leaf(&forged, UNCERTIFIED)).unwrap());
    let sealed = create_window(&(0..=29).map(get_sample).collect::<Vec<_>>(), SlotId(1));
    ledger.mark_sealed(&LeafRef::parse(&encode_leaf(&sealed, 5)).unwrap());
    ledger.close_change_batch();
    let mut changes = ledger.change_log().list_changes(0).into_iter();
    assert!(
        changes.any(|change| change.kind == ChangeKind::Refuted && change.range.contains(time_ms))
    );
}

#[test]
fn vouch_counts_against_a_fork_unless_it_was_restored_from_testimony() {
    for is_restored in [false, true] {
        let mut ledger = create_started_ledger();
        let blocks = create_window(&[1, 2, 3].map(get_sample), SlotId(1));
        if is_restored {
            let scope = SignerScope {
                exposures: Vec::new(),
                slot: SlotId(0),
                timestamps: 0..u64::MAX,
                earliest_s: 0,
                is_own: true,
                is_trusted: true,
            };
            let leaf = encode_leaf(&blocks, 100);
            let leaves = [LeafRef::parse(&leaf).unwrap()];
            ledger.apply_leaves(&leaves, &scope, 0, true, Arrival::default());
        }
        deliver(&mut ledger, &blocks, START_MS + 900_000);
        let fork = create_window(
            &[1, 2, 3].map(|index| (index, get_sample(index).1, 2)),
            SlotId(2),
        );
        deliver(&mut ledger, &fork, START_MS + 900_000);
        let rows = &ledger.state.alarms.suspects[&SENSOR][0].rows;
        assert!(
            rows.iter()
                .all(|(_, conflict_ms)| conflict_ms.is_none() == is_restored)
        );
        assert!(ledger.series[0].has_forked);
    }
}

/// Adds the testimony of the slot `signer` for `blocks`, and evaluates the windows at `wall_ms`.
fn add_peer_testimony(ledger: &mut Ledger, blocks: &[Row], signer: u8, wall_ms: u64) {
    let leaf = encode_leaf(blocks, (wall_ms / 1000) as u32);
    let scope = SignerScope {
        exposures: Vec::new(),
        slot: SlotId(signer),
        timestamps: 0..u64::MAX,
        earliest_s: 0,
        is_own: false,
        is_trusted: true,
    };
    let leaves = [LeafRef::parse(&leaf).unwrap()];
    ledger.apply_leaves(&leaves, &scope, signer.into(), true, Arrival::default());
    ledger.vouch_changed_windows(wall_ms);
}

#[test]
fn successor_vouches_before_its_first_valid_witness_only_after_k_plus_one_slots() {
    let mut double = create_window(&[4, 5, 6, 7, 8, 9].map(get_sample), SlotId(1));
    let source = Source::Origin(SlotId(1));
    double[2] = Row::new(double[2].reading(), Some(&[0; 24]), source, 0);
    let single = create_window(&[7, 8, 9].map(get_sample), SlotId(1));
    for blocks in [single, double] {
        let (mut ledger, wall_ms) = (create_ledger(), START_MS + 95_000);
        ledger.require_key_proof(SENSOR);
        deliver(&mut ledger, &blocks, wall_ms);
        for signer in [1, 2] {
            add_peer_testimony(&mut ledger, &blocks, signer, wall_ms);
        }
        assert_eq!(take_vouches(&mut ledger), []);
        for block in blocks.chunks(1) {
            add_peer_testimony(&mut ledger, block, 3, wall_ms);
            assert_eq!(take_vouches(&mut ledger), [(block[0].index, 95)]);
        }
        deliver_promptly(&mut ledger, 10..=12);
        assert_eq!(take_vouches(&mut ledger), [(10, 120), (11, 120), (12, 120)]);
    }
}

/// Returns blocks with `value` and invalid witnesses at `indices`.
fn create_junk(indices: std::ops::RangeInclusive<u32>, value: i64, origin: SlotId) -> Vec<Row> {
    let samples = Vec::from_iter(indices.map(|index| (index, get_sample(index).1, value)));
    let spoil_witnesses = |block: &Row| {
        let witnesses = vec![value as u8; LAYOUT.get_witness_bytes(block.index)];
        Row::new(block.reading(), Some(&witnesses), block.source, 0)
    };
    Vec::from_iter(create_window(&samples, origin).iter().map(spoil_witnesses))
}

#[test]
fn fork_is_found_in_blocks_that_junk_excludes() {
    let wall_ms = START_MS + 200_000;
    let create_fork = |indices: &[u32], timestamp_ms| {
        let samples = Vec::from_iter(indices.iter().map(|index| (*index, timestamp_ms, 2)));
        create_window(&samples, SlotId(1))
    };
    let mut double = create_fork(&[4, 5, 6, 7, 8, 9], wall_ms);
    double[2] = Row::new(double[2].reading(), Some(&[0; 24]), double[2].source, 0);
    // The clone has used the indices 7 to 9. At 1 to 3 only the order of timestamps contradicts it.
    for (fork, junk_indices, is_fork) in [
        (create_fork(&[7, 8, 9], wall_ms), 7..=9, true),
        (create_fork(&[7, 8, 9], wall_ms), 8..=8, true),
        (create_fork(&[1, 2, 3], wall_ms), 1..=3, true),
        (double, 4..=9, true),
        (create_fork(&[1, 2, 3], get_sample(1).1), 1..=3, false),
        (create_junk(7..=9, 3, SlotId(1)), 7..=9, false),
    ] {
        let mut ledger = create_started_ledger();
        deliver_promptly(&mut ledger, 7..=9);
        deliver(
            &mut ledger,
            &create_junk(junk_indices, 9, SlotId(1)),
            wall_ms,
        );
        // The original repeats the blocks that got no ack.
        let admissions = fork.chunks(1).chain(fork.chunks(1)).map(|block| {
            let admission = deliver(&mut ledger, block, wall_ms);
            ledger.search_refused_blocks();
            admission
        });
        assert_eq!(admissions.max(), Some(Admission::Refused));
        assert_eq!(!ledger.state.alarms.suspects.is_empty(), is_fork);
        assert_eq!(ledger.series[0].has_forked, is_fork);
    }
}

#[test]
fn receive_time_precedes_the_timestamp_by_at_most_the_clock_tolerance() {
    let mut ledger = create_started_ledger();
    let samples = [1, 2, 3].map(|index| (index, START_MS + 16_000, 1));
    deliver(
        &mut ledger,
        &create_window(&samples, SlotId(1)),
        START_MS + 10_000,
    );
    ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    ledger.vouch_changed_windows(START_MS + 16_000);
    assert_eq!(take_vouches(&mut ledger), [(1, 14), (2, 14), (3, 14)]);
}

#[test]
fn successor_reports_no_mismatch_before_its_key_proof() {
    let mut blocks = create_window(&[4, 5, 6].map(get_sample), SlotId(1));
    blocks[1] = create_junk(5..=5, 9, SlotId(1)).remove(0);
    for (is_successor, expected_count) in [(false, 3), (true, 0)] {
        let mut ledger = create_ledger();
        if is_successor {
            ledger.require_key_proof(SENSOR);
        }
        deliver(&mut ledger, &blocks, START_MS + 100_000);
        let listing = ledger.list_unsealed(SensorRange::new(SENSOR, 0, u64::MAX));
        let leaf = LeafRef::parse(&listing).unwrap();
        let mismatched = leaf
            .iter()
            .filter(|(_, marker)| *marker == WITNESS_MISMATCH);
        assert_eq!(mismatched.count(), expected_count);
    }
}

#[test]
fn witness_mismatch_needs_every_block_that_the_witness_covers() {
    let single =
        [[4, 5, 6], [7, 8, 9]].map(|indices| create_window(&indices.map(get_sample), SlotId(1)));
    let mut double = create_window(&[4, 5, 6, 7, 8, 9].map(get_sample), SlotId(1));
    double[2] = Row::new(double[2].reading(), Some(&[0; 24]), double[2].source, 0);
    let altered = create_junk(5..=5, 9, SlotId(1));
    for (blocks, expected_indices) in [
        (double[..3].to_vec(), vec![]),
        (double[3..].to_vec(), vec![]),
        (double[1..].to_vec(), vec![]),
        (
            [&double[..1], &altered, &double[2..]].concat(),
            vec![4, 5, 6, 7, 8, 9],
        ),
        (
            [&single[0][..1], &altered, &single[0][2..]].concat(),
            vec![4, 5, 6],
        ),
    ] {
        let mut ledger = create_started_ledger();
        deliver(&mut ledger, &blocks, START_MS + 100_000);
        let listing = ledger.list_unsealed(SensorRange::new(SENSOR, 0, u64::MAX));
        let mismatched = (LeafRef::parse(&listing).unwrap().iter())
            .filter(|(_, marker)| *marker == WITNESS_MISMATCH)
            .map(|(reading, _)| reading.index);
        assert_eq!(Vec::from_iter(mismatched), expected_indices);
    }
}
