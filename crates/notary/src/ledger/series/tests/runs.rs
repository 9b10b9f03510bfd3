//! Runs, in which one witness covers many readings.

use pastnet_protocol::{
    AckRequest, Frame, FrameHeader, FrameMode, FrameWriter, LinkKey, MAX_FRAME_BYTES, Run,
    RunExtension,
};

use super::*;
use crate::ledger::list_run_rows;

const WALL_MS: u64 = START_MS + 80_000_000;

/// Returns the run of `samples`, with slot 0's witness under `secret`.
pub(super) fn encode_run(samples: &[Sample], secret: [u8; 32]) -> Vec<u8> {
    let (mut bytes, mut cursor) = (Vec::new(), SlotSecret(secret).derive_cursor(SENSOR));
    for row in create_window(samples, SlotId(1)) {
        let extension = match Run::parse(&bytes, &LAYOUT) {
            Ok(run) => run.encode_extension(&row.reading(), |_| 0).unwrap(),
            Err(_) => RunExtension::start_run(&row.reading(), &LAYOUT),
        };
        bytes.resize(extension.get_run_length(), 0);
        let offset = extension.apply(&mut bytes);
        let tag = cursor.compute_tag(0, SENSOR, &row.reading()).unwrap() as u64;
        (bytes[offset..].iter_mut().zip(tag.to_le_bytes())).for_each(|(byte, it)| *byte ^= it);
    }
    bytes
}

pub(super) fn deliver_run(
    ledger: &mut Ledger,
    bytes: &[u8],
    origin: u8,
    wall_ms: u64,
) -> Admission {
    let run = Run::parse(bytes, &LAYOUT).unwrap();
    let mut rows = list_run_rows(
        &run,
        Source::Origin(SlotId(origin)),
        (wall_ms / 1000) as u32,
    );
    ledger.series[0].attach_run(&run, &mut rows, ledger.rules());
    deliver(ledger, &rows, wall_ms)
}

fn take_indices(ledger: &mut Ledger) -> Vec<u32> {
    Vec::from_iter(take_vouches(ledger).into_iter().map(|(index, _)| index))
}

#[test]
fn run_is_vouched_for_among_forged_candidates_at_every_index() {
    let (mut ledger, indices) = (
        create_ledger(),
        Vec::from_iter((1..200).chain([380, 560, 740])),
    );
    let genuine = Vec::from_iter(indices.iter().map(|index| get_sample(*index)));
    let forged = Vec::from_iter(genuine.iter().map(|it| (it.0, it.1, it.2 + 1)));
    for origin in [2, 3] {
        deliver_run(
            &mut ledger,
            &encode_run(&forged, [origin; 32]),
            origin,
            WALL_MS,
        );
    }
    deliver_run(&mut ledger, &encode_run(&genuine, [9; 32]), 4, WALL_MS);
    assert!(take_indices(&mut ledger).is_empty());
    assert_eq!(
        deliver_run(&mut ledger, &encode_run(&genuine, SECRET), 1, WALL_MS),
        Admission::Stored
    );
    assert_eq!(
        take_vouches(&mut ledger),
        Vec::from_iter(indices.iter().map(|index| (*index, 80_000)))
    );
}

#[test]
fn one_origin_supplies_a_reading_in_a_run_and_in_its_block_but_no_second_run() {
    let (mut ledger, samples) = (create_ledger(), [1, 2, 3].map(get_sample));
    assert_eq!(
        deliver_run(&mut ledger, &encode_run(&samples, [9; 32]), 1, WALL_MS),
        Admission::Stored
    );
    assert_eq!(
        deliver_run(&mut ledger, &encode_run(&samples, [8; 32]), 1, WALL_MS),
        Admission::Refused
    );
    assert_eq!(
        deliver(&mut ledger, &create_window(&samples, SlotId(1)), WALL_MS),
        Admission::Stored
    );
    assert_eq!(take_indices(&mut ledger), [1, 2, 3]);
}

#[test]
fn run_of_a_thief_replaces_no_vouch_keeps_the_order_and_is_one_suspect() {
    let mut ledger = create_ledger();
    deliver_promptly(&mut ledger, 4..=6);
    assert_eq!(take_indices(&mut ledger), [4, 5, 6]);
    let late_ms = get_sample(8).1;
    let fork = [
        (2, late_ms, 0),
        (5, late_ms, 0),
        (6, late_ms, 0),
        (9, late_ms, 0),
    ];
    deliver_run(&mut ledger, &encode_run(&fork, SECRET), 2, WALL_MS);
    assert_eq!(take_indices(&mut ledger), [9]);
    assert_eq!(ledger.state.alarms.suspects[&SENSOR].len(), 1);
}

#[test]
fn run_that_arrives_before_its_timestamps_is_neither_vouched_for_nor_offered() {
    let (mut ledger, samples) = (create_ledger(), [1, 100].map(get_sample));
    deliver_run(&mut ledger, &encode_run(&samples, SECRET), 1, samples[0].1);
    ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    ledger.vouch_changed_windows(WALL_MS);
    assert_eq!(take_indices(&mut ledger), [1]);
    let offer = |row| crate::message::Block::offer_row(SENSOR, row, ledger.rules());
    assert!(
        ledger.series[0]
            .rows
            .iter()
            .all(|row| offer(row).witnesses.is_none())
    );
}

#[test]
fn run_moves_to_an_open_reading_and_is_dropped_with_the_last() {
    let (mut ledger, samples) = (create_ledger(), [1, 100].map(get_sample));
    let bytes = encode_run(&samples, SECRET);
    deliver_run(&mut ledger, &bytes, 1, WALL_MS);
    for (block, has_run) in create_window(&samples, SlotId(1))
        .chunks(1)
        .zip([true, false])
    {
        (1..=5).for_each(|signer| add_peer_testimony(&mut ledger, block, signer, WALL_MS));
        ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
        let series = &ledger.series[0];
        let offers = series.list_offers(ledger.rules(), series.create_range(100, 102));
        assert_eq!(offers[0].witnesses(), Some(&bytes[..]));
        assert_eq!(series.runs.len(), usize::from(has_run));
    }
}

/// Returns a forged run that starts at `first_index` and takes about 250,000 hashes.
fn encode_costly_run(first_index: u32) -> Vec<u8> {
    let later_indices = (1..250).map(|step| 2_000 * step);
    let indices = std::iter::once(first_index).chain(later_indices);
    let samples = Vec::from_iter(indices.map(|index| (index, START_MS, 0)));
    encode_run(&samples, [9; 32])
}

fn deliver_costly_run(ledger: &mut Ledger, first_index: u32) -> Admission {
    deliver_run(ledger, &encode_costly_run(first_index), 2, WALL_MS)
}

#[test]
fn run_is_checked_within_5_s_behind_forged_runs_of_its_origin() {
    let mut ledger = create_ledger();
    for first_index in 100..130 {
        assert_eq!(
            deliver_costly_run(&mut ledger, first_index),
            Admission::Stored
        );
    }
    let bytes = encode_run(&[(4, START_MS, 0)], SECRET);
    assert_eq!(
        deliver_run(&mut ledger, &bytes, 2, WALL_MS),
        Admission::Stored
    );
    for second in 1..=5 {
        ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
        ledger.vouch_changed_windows(WALL_MS + 1_000 * second);
    }
    assert_eq!(take_indices(&mut ledger), [4], "no vouch after 5 s");
}

/// Returns whether the stored run `bytes` may get a share for a frame of `origin`.
fn check_frame_run(ledger: &mut Ledger, bytes: &[u8], origin: u8) -> bool {
    let header = FrameHeader {
        sensor: SENSOR,
        origin,
        mode: FrameMode::Request(AckRequest::default()),
        ..FrameHeader::default()
    };
    let (mut frame, run) = ([0; MAX_FRAME_BYTES], Run::parse(bytes, &LAYOUT).unwrap());
    let length = FrameWriter::write_run(&mut frame, header, &run, &LinkKey::default()).length;
    ledger.check_frame_run(&Frame::parse(&frame[..length]).unwrap(), WALL_MS)
}

#[test]
fn run_behind_forgeries_gets_its_share_and_its_vouch_only_through_another_origin() {
    let mut ledger = create_ledger();
    for first_index in 100..130 {
        deliver_costly_run(&mut ledger, first_index);
    }
    let bytes = encode_run(&[(4, START_MS, 0)], SECRET);
    deliver_run(&mut ledger, &bytes, 2, WALL_MS);
    assert!(!check_frame_run(&mut ledger, &bytes, 2));
    assert!(take_indices(&mut ledger).is_empty());
    assert!(check_frame_run(&mut ledger, &bytes, 1));
    ledger.vouch_changed_windows(WALL_MS);
    assert_eq!(take_indices(&mut ledger), [4]);
}

/// Slot 2 passes on forgeries as repairs, and is the origin of a genuine run. All lose their carriers
/// before their check.
#[test]
fn detached_run_of_an_origin_outlasts_the_forgeries_that_it_passes_on() {
    let mut ledger = create_ledger();
    let repair_run = |ledger: &mut Ledger, bytes: &[u8]| {
        let run = Run::parse(bytes, &LAYOUT).unwrap();
        let mut rows = list_run_rows(&run, Source::Repair(SlotId(2)), (WALL_MS / 1000) as u32);
        ledger.series[0].attach_run(&run, &mut rows, ledger.rules());
        ledger.admit_blocks(SENSOR, &mut rows, Some(3), 0);
        ledger.vouch_changed_windows(WALL_MS);
    };
    // These spend both budgets of hashes.
    for first_index in [1500, 1502] {
        deliver_costly_run(&mut ledger, first_index);
        repair_run(&mut ledger, &encode_costly_run(first_index + 1));
    }
    for index in 0..=100 {
        let samples = [index, 101].map(get_sample);
        match index {
            100 => drop(deliver_run(
                &mut ledger,
                &encode_run(&samples, SECRET),
                2,
                WALL_MS,
            )),
            _ => repair_run(&mut ledger, &encode_run(&samples, [9; 32])),
        }
        let blocks = create_window(&samples[..1], SlotId(1));
        (1..=5).for_each(|signer| add_peer_testimony(&mut ledger, &blocks, signer, WALL_MS));
    }
    // This second candidate of the origin keeps its run from moving.
    let competitor = [(101, get_sample(101).1, 7)];
    let mut blocks = create_window(&competitor, SlotId(2));
    ledger.admit_blocks(SENSOR, &mut blocks, None, 0);
    ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    assert!(take_indices(&mut ledger).is_empty());
    ledger.vouch_changed_windows(WALL_MS + 1_000);
    assert!(take_indices(&mut ledger).contains(&101));
}

/// An unchecked run uses no quota of rows once its readings are certified.
#[test]
fn unchecked_runs_of_one_origin_stay_within_its_quota() {
    let mut ledger = create_ledger();
    // These spend the origin's budget of hashes.
    for first_index in 1500..1503 {
        deliver_costly_run(&mut ledger, first_index);
    }
    for index in 0..1100 {
        let samples = [(index, START_MS + u64::from(index), 1)];
        deliver_run(&mut ledger, &encode_run(&samples, [9; 32]), 2, WALL_MS);
        let blocks = create_window(&samples, SlotId(1));
        (1..=5).for_each(|signer| add_peer_testimony(&mut ledger, &blocks, signer, WALL_MS));
        ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    }
    let run_count = ledger.series[0].runs.len();
    assert!(
        run_count <= crate::ledger::quota::MAX_PER_SENSOR as usize,
        "{run_count} stored runs exceed MAX_PER_SENSOR"
    );
}

#[test]
fn runs_from_one_origin_exhaust_only_its_budget_of_hashes() {
    let mut ledger = create_ledger();
    let list_samples =
        |first: u32| Vec::from_iter((0..250).map(|step| (first + 2_000 * step, START_MS, 0)));
    for first_index in [1, 2, 3] {
        deliver_run(
            &mut ledger,
            &encode_run(&list_samples(first_index), [9; 32]),
            2,
            WALL_MS,
        );
    }
    deliver_run(
        &mut ledger,
        &encode_run(&[(4, START_MS, 0)], SECRET),
        2,
        WALL_MS,
    );
    deliver_run(
        &mut ledger,
        &encode_run(&[(5, START_MS, 0)], SECRET),
        1,
        WALL_MS,
    );
    assert_eq!(take_indices(&mut ledger), [5]);
    ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    ledger.vouch_changed_windows(WALL_MS + 1_000);
    assert_eq!(take_indices(&mut ledger), [4]);
}

#[test]
fn slot_without_vouch_capacity_vouches_for_a_run_once_k_plus_1_slots_have() {
    let mut ledger = create_ledger();
    let [first, second] = [1..41, 41..81].map(|indices| Vec::from_iter(indices.map(get_sample)));
    deliver_run(&mut ledger, &encode_run(&first, SECRET), 1, WALL_MS);
    assert_eq!(take_indices(&mut ledger).len(), 40);
    (ledger.state.quotas).add_open_vouches(196_608, &mut Default::default());
    deliver_run(&mut ledger, &encode_run(&second, SECRET), 1, WALL_MS);
    assert!(take_indices(&mut ledger).is_empty());
    let blocks = create_window(&second, SlotId(1));
    (1..=3).for_each(|signer| add_peer_testimony(&mut ledger, &blocks, signer, WALL_MS));
    ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    ledger.vouch_changed_windows(WALL_MS);
    assert_eq!(take_indices(&mut ledger).len(), 40);
}

#[test]
fn backdated_reading_of_a_thief_costs_a_run_only_the_readings_that_it_contradicts() {
    let mut ledger = create_ledger();
    let backdated = [(202, get_sample(200).1 - 1, 0)];
    deliver_run(&mut ledger, &encode_run(&backdated, SECRET), 2, WALL_MS);
    assert_eq!(take_indices(&mut ledger), [202]);
    let genuine = Vec::from_iter((1..=201).map(get_sample));
    deliver_run(&mut ledger, &encode_run(&genuine, SECRET), 1, WALL_MS);
    assert_eq!(take_indices(&mut ledger), Vec::from_iter(1..200));
    assert_eq!(ledger.state.alarms.suspects[&SENSOR].len(), 1);
}

/// Stores what `peer` offers for the window of the indices 4 to 6, as a repair from slot 1 does.
fn repair_window(ledger: &mut Ledger, peer: &Ledger) {
    let (series, source) = (&peer.series[0], Source::Repair(SlotId(1)));
    let stored_s = (WALL_MS / 1000) as u32;
    for offer in series.list_offers(peer.rules(), series.create_range(4, 6)) {
        let mut rows = vec![Row::new(
            offer.reading(),
            offer.witnesses(),
            source,
            stored_s,
        )];
        if series.is_carrier(offer) {
            let run = Run::parse(offer.witnesses().unwrap(), &LAYOUT).unwrap();
            if ledger.series[0].has_run(&run) {
                continue;
            }
            rows = list_run_rows(&run, source, stored_s);
            ledger.series[0].attach_run(&run, &mut rows, ledger.rules());
        }
        ledger.admit_blocks(SENSOR, &mut rows, Some(3), 0);
    }
    ledger.vouch_changed_windows(WALL_MS);
}

/// Repairs `ledger` from `peer` before and after that gets the genuine readings 4 to 6.
fn assert_repair_succeeds(mut ledger: Ledger, peer: &mut Ledger, sends_run: bool) {
    let genuine = [4, 5, 6].map(get_sample);
    repair_window(&mut ledger, peer);
    match sends_run {
        true => deliver_run(peer, &encode_run(&genuine, SECRET), 1, WALL_MS),
        false => deliver(peer, &create_window(&genuine, SlotId(1)), WALL_MS),
    };
    assert_eq!(take_indices(peer), [4, 5, 6]);
    repair_window(&mut ledger, peer);
    assert_eq!(take_indices(&mut ledger), [4, 5, 6]);
}

#[test]
fn forged_blocks_and_runs_of_k_origins_leave_the_capacity_for_a_repair() {
    for sends_run in [false, true] {
        let mut peer = create_ledger();
        for origin in [2, 3] {
            let forged = [(4, get_sample(4).1, origin.into())];
            deliver(&mut peer, &create_window(&forged, SlotId(origin)), WALL_MS);
            deliver_run(&mut peer, &encode_run(&forged, [9; 32]), origin, WALL_MS);
        }
        assert_repair_succeeds(create_ledger(), &mut peer, sends_run);
    }
}

#[test]
fn forged_runs_that_move_to_one_index_leave_the_capacity_for_a_repair() {
    for (mantissa, sends_run) in [(1, true), (2, true), (2, false)] {
        let (mut ledger, mut peer) = (create_ledger(), create_ledger());
        let earlier = [0, 1, 2, 3].map(get_sample);
        for sample in earlier {
            let forged = [sample, (4, get_sample(4).1, mantissa)];
            deliver_run(&mut peer, &encode_run(&forged, [9; 32]), 2, WALL_MS);
        }
        let blocks = create_window(&earlier, SlotId(1));
        for ledger in [&mut ledger, &mut peer] {
            (1..=5).for_each(|signer| add_peer_testimony(ledger, &blocks, signer, WALL_MS));
        }
        peer.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
        assert_repair_succeeds(ledger, &mut peer, sends_run);
    }
}

#[test]
fn block_from_a_peer_does_not_renew_the_capacity_of_the_origin_of_a_run() {
    let mut ledger = create_ledger();
    let list_forgeries = |first_index, mantissa| [get_sample(first_index), (4, WALL_MS, mantissa)];
    let forged = list_forgeries(1, 2);
    deliver_run(&mut ledger, &encode_run(&forged, [9; 32]), 2, WALL_MS);
    let mut blocks = create_window(&forged[1..], SlotId(3));
    blocks[0].source = Source::Repair(SlotId(3));
    assert_eq!(deliver(&mut ledger, &blocks, WALL_MS), Admission::Stored);
    let bytes = encode_run(&list_forgeries(2, 3), [9; 32]);
    assert_eq!(
        deliver_run(&mut ledger, &bytes, 2, WALL_MS),
        Admission::Refused
    );
}
