//! Each slot gets only its own witness of most streamed blocks, and no ack leaves a reading without a proof.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pastnet_deployment::SensorClass;
use pastnet_evidence::Parameters;
use pastnet_notary::message::{CellMessage, SaveBatch, SetKind, encode_frame_columns};
use pastnet_notary::packed::{iterate_items, push_item};
use pastnet_protocol::{Decimal, Frame, FrameMode, LinkTag};

use crate::cell::TestCell;
use crate::has_items;

/// By index, the stations that a peer has sent the whole block to.
type WholeBlocks = Rc<RefCell<BTreeMap<u32, BTreeSet<usize>>>>;

fn start_cell() -> TestCell {
    let class = SensorClass {
        count: 1,
        ..SensorClass::default()
    };
    let mut cell = TestCell::start_with_class(Parameters::default(), class);
    cell.is_sampling = false;
    cell
}

/// Runs `cell` for `duration_ms` with samples on their grid, and calls `inspect` after each step.
fn sample_for(cell: &mut TestCell, duration_ms: u64, mut inspect: impl FnMut(&mut TestCell)) {
    for _ in 0..duration_ms / 100 {
        let (now_ms, sensor) = (cell.now_ms, &mut cell.sensors[0]);
        if sensor
            .get_next_sample_time()
            .is_some_and(|time_ms| time_ms <= now_ms)
        {
            sensor
                .take_sample(now_ms, &[Some(Decimal::new(7, 1))])
                .unwrap();
        }
        cell.run_for(100);
        inspect(cell);
    }
}

fn is_split(frame: &Frame<'_>) -> bool {
    matches!(frame.mode(), FrameMode::Streamed(check) if check.allows_split())
}

/// Records the whole blocks in the saves of `cell`, and drops all testimony unless `passes_testimony`.
fn record_whole_blocks(cell: &mut TestCell, passes_testimony: bool) -> WholeBlocks {
    let (whole_blocks, layout) = (WholeBlocks::default(), cell.sensors[0].config().layout());
    let recorded = whole_blocks.clone();
    cell.filter = Box::new(move |_, receiver, message| {
        if let CellMessage::Save(batch) = message {
            let frames = batch.expand_frames().unwrap();
            for frame in iterate_items(&frames).map(|bytes| Frame::parse(bytes).unwrap()) {
                if is_split(&frame) {
                    // A payload of this sensor is shorter than a witness.
                    assert!(frame.block_bytes().len() < 16);
                    continue;
                }
                let mut recorded = recorded.borrow_mut();
                let mut record = |index| _ = recorded.entry(index).or_default().insert(receiver);
                (frame.decode_blocks(&layout, |block| record(block.reading.index))).unwrap();
            }
        }
        passes_testimony
            || !(matches!(message, CellMessage::Testimony(_))
                || has_items(message, SetKind::Testimony))
    });
    whole_blocks
}

#[test]
fn only_the_blocks_around_a_request_travel_whole() {
    let mut cell = start_cell();
    let whole_blocks = record_whole_blocks(&mut cell, true);
    sample_for(&mut cell, 600_000, |_| {});
    assert_eq!(cell.acked_count, 54);
    let whole_indices = Vec::from_iter(whole_blocks.borrow().keys().copied());
    assert_eq!(whole_indices, [23, 24, 25, 26, 50, 51, 52, 53]);
    assert!(cell.get_status(3).certified_readings >= 57);
}

#[test]
fn without_certificates_no_block_is_acked_until_the_slots_have_all_its_witnesses() {
    let mut cell = start_cell();
    let whole_blocks = record_whole_blocks(&mut cell, false);
    sample_for(&mut cell, 600_000, |cell| {
        let whole_blocks = whole_blocks.borrow();
        let whole = whole_blocks
            .values()
            .filter(|receivers| receivers.len() >= 4);
        assert!(cell.acked_count <= whole.count());
    });
    assert!(cell.acked_count > 40, "{}", cell.acked_count);
}

#[test]
fn acked_readings_get_their_certificates_after_two_lost_disks_beside_a_member_that_missed_them() {
    let mut cell = start_cell();
    let is_evidence = |message: &CellMessage<'_>| {
        matches!(message, CellMessage::Testimony(_) | CellMessage::Sync(_))
    };
    cell.filter = Box::new(move |_, receiver, message| {
        !is_evidence(message) && (receiver != 6 || !matches!(message, CellMessage::Save(_)))
    });
    sample_for(&mut cell, 600_000, |_| {});
    let acked_count = cell.acked_count as u64;
    assert!(acked_count > 40, "{acked_count}");
    cell.sensors.clear();
    for index in [1, 2] {
        cell.stations[index].node = None;
        cell.stations[index].data.erase();
        cell.restart(index);
    }
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(300_000);
    // The witnesses of the last two may follow the ack.
    assert!(cell.get_status(3).certified_readings + 2 >= acked_count);
}

#[test]
fn origin_that_alters_the_witnesses_of_split_blocks_delays_no_certificate_beyond_a_minute() {
    const CAPTURED: usize = 4;
    let mut cell = start_cell();
    let held = Rc::new(RefCell::new(Vec::new()));
    let intercepted = held.clone();
    // The captured station withholds its testimony, so five of the other six must vouch.
    cell.filter = Box::new(move |sender, receiver, message| match message {
        CellMessage::Save(batch) if sender == CAPTURED && batch.number < u16::MAX - 1 => {
            let entry = (
                receiver,
                batch.stated_time_ms,
                batch.expand_frames().unwrap(),
            );
            let has_split = iterate_items(&entry.2).any(|it| is_split(&Frame::parse(it).unwrap()));
            intercepted.borrow_mut().extend(has_split.then_some(entry));
            !has_split
        }
        CellMessage::Testimony(_) => sender != CAPTURED,
        _ => {
            sender != CAPTURED
                || !has_items(message, SetKind::Windows) && !has_items(message, SetKind::Testimony)
        }
    });
    let (mut altered_count, start_ms) = (0, cell.now_ms);
    sample_for(&mut cell, 900_000, |cell| {
        for (receiver, stated_time_ms, frames) in held.take() {
            let mut altered = Vec::new();
            for mut frame in iterate_items(&frames).map(<[u8]>::to_vec) {
                if Frame::parse(&frame).unwrap().block_bytes().len() > 8 {
                    let witness_end = frame.len() - size_of::<LinkTag>();
                    frame[witness_end - 1] ^= 1;
                    altered_count += 1;
                }
                push_item(&mut altered, &frame);
            }
            let batch = SaveBatch {
                number: u16::MAX - 1,
                stated_time_ms,
                frames: &encode_frame_columns(&altered),
            };
            cell.inject_cell_message(CAPTURED, receiver, CellMessage::Save(batch));
        }
        if cell.now_ms.is_multiple_of(5000) {
            let oldest_ms = cell.get_status(0).oldest_uncertified_ms.unwrap_or(u64::MAX);
            assert!(
                oldest_ms.saturating_add(60_000) > cell.now_ms,
                "at {} ms",
                cell.now_ms - start_ms
            );
        }
    });
    assert!(altered_count >= 4, "{altered_count}");
}
