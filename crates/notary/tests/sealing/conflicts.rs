//! Forged candidates leave memory and the log once their indices are sealed.

use std::ops::Range;

use pastnet_evidence::LeafRef;
use pastnet_evidence::read::MAX_MESSAGE_BYTES;
use pastnet_notary::message::{Block, CellMessage, SetKind, encode_blocks};
use pastnet_notary::packed::push_item;
use pastnet_protocol::{
    BlockRef, ClockError, Decimal, FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, Payload,
    ReadingRef,
};
use pastnet_storage::PowerLoss;

use crate::captured::{MISSING_VALUE, SENSOR, offer_excerpt, sign_forged_readings};
use crate::cell::{STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, start_cell};

const CAPTURED_SLOT: u8 = 6;
pub const CONFLICT_COUNT: u32 = 16;

/// Returns a cell that has sealed the indices below [`CONFLICT_COUNT`], and an honest index.
pub fn start_sealed_cell() -> (TestCell, usize) {
    let mut cell = start_cell();
    let honest = cell.find_holder(0);
    cell.run_for(4 * INTERVAL_MS);
    (cell, honest)
}

/// Returns a cell, an honest index, and the index of the captured slot. That node is stopped,
/// so that only the test answers for it.
fn start_captured_cell() -> (TestCell, usize, usize) {
    let mut cell = start_cell();
    let (honest, captured) = (cell.find_holder(0), cell.find_holder(CAPTURED_SLOT.into()));
    cell.run_for(3000);
    cell.stations[captured].node = None;
    (cell, honest, captured)
}

/// Has the captured slot ask `receiver` to save a forged block at each of `indices`.
pub fn save_forged_blocks(cell: &mut TestCell, receiver: usize, indices: Range<u32>) {
    let header = FrameHeader {
        sensor: SENSOR,
        origin: CAPTURED_SLOT,
        attempt: 0,
        excluded_slots: 0,
        requests_individual_shares: false,
        ..FrameHeader::default()
    };
    let witness_length = cell.provisioned.registry.parameters().witness_length;
    let witnesses = vec![0; STATION_COUNT * usize::from(witness_length)];
    let mut frames = Vec::new();
    for index in indices {
        let mut bytes = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(&mut bytes, header);
        assert!(writer.push(BlockRef {
            reading: ReadingRef {
                index,
                timestamp_ms: cell.now_ms,
                payload: MISSING_VALUE,
            },
            witnesses: &witnesses,
        }));
        let length = writer.finish(&LinkKey([0; 16])).length;
        push_item(&mut frames, &bytes[..length]);
    }
    let message = CellMessage::Save(pastnet_notary::message::SaveBatch {
        number: 0,
        stated_time_ms: cell.now_ms,
        frames: &pastnet_notary::message::encode_frame_columns(&frames),
    });
    cell.inject_cell_message(cell.find_holder(CAPTURED_SLOT.into()), receiver, message);
}

/// Returns the number of forged readings that the station at `station_index` lists to a reader.
pub fn count_listed_forgeries(cell: &mut TestCell, station_index: usize) -> usize {
    let listing = cell.list_unsealed(station_index, SENSOR);
    let leaf = LeafRef::parse(&listing).unwrap();
    leaf.iter()
        .filter(|(reading, _)| reading.payload == MISSING_VALUE)
        .count()
}

/// Returns the rows without a certificate, and the candidates charged to the captured slot.
fn count_rows_and_usage(cell: &mut TestCell, station_index: usize) -> (u64, u64) {
    cell.is_sampling = false;
    // A frame for a stopped origin is sent again after a timeout, whose jitter depends on its link tag.
    let deadline_ms = cell.now_ms + 10_000;
    while !cell.sensors.iter().all(pastnet_sensor::Sensor::is_drained) {
        assert!(cell.now_ms < deadline_ms, "a sensor has unacked blocks");
        cell.run_for(100);
    }
    cell.run_for(3000);
    cell.is_sampling = true;
    let status = cell.get_status(station_index);
    // The station at `station_index` holds slot 0, and is not among its peers.
    let peer = &status.peers[usize::from(CAPTURED_SLOT) - 1];
    (status.uncertified_readings, peer.unsupported_candidates)
}

#[test]
fn conflicting_blocks_leave_memory_and_stay_listed() {
    let (mut cell, honest) = start_sealed_cell();
    let count = u64::from(CONFLICT_COUNT);
    save_forged_blocks(&mut cell, honest, 0..CONFLICT_COUNT);
    save_forged_blocks(&mut cell, honest, 9000..9001);
    cell.run_for(2 * INTERVAL_MS);
    for _ in 0..2 {
        // The block at the open index is no conflict.
        assert_eq!(count_rows_and_usage(&mut cell, honest), (1, 1));
        assert_eq!(count_listed_forgeries(&mut cell, honest) as u64, count + 1);
        assert_eq!(cell.read_segments(honest, false).len() as u64, count);
        cell.stations[honest]
            .data
            .lose_power(PowerLoss::DropUnsynced);
        cell.restart(honest);
    }
}

#[test]
fn conflicting_testimony_is_dropped_by_the_seal() {
    let (mut cell, honest, captured) = start_captured_cell();
    let forged = sign_forged_readings(&cell, captured, 10..30, MISSING_VALUE, 1000);
    offer_excerpt(&mut cell, captured, honest, forged);
    assert_eq!(count_rows_and_usage(&mut cell, honest), (20, 20));
    cell.run_for(5 * INTERVAL_MS);
    assert_eq!(count_rows_and_usage(&mut cell, honest), (0, 0));
    assert!(cell.read_segments(honest, false).is_empty());
}

/// Saves the same forged blocks at `q` slots, as an acknowledged fork of the sensor would be.
pub fn save_at_quorum(cell: &mut TestCell) {
    for slot in 0..5 {
        let station_index = cell.find_holder(slot);
        save_forged_blocks(cell, station_index, 0..CONFLICT_COUNT);
    }
    cell.run_for(3 * INTERVAL_MS);
}

pub fn find_file(cell: &TestCell, station_index: usize, suffix: &str) -> Option<String> {
    let files = cell.stations[station_index]
        .data
        .list_all_files()
        .into_iter();
    files
        .map(|(name, _)| name)
        .find(|name| name.ends_with(suffix))
}

#[test]
fn conflicting_blocks_survive_a_kill_at_any_call_and_a_later_power_loss() {
    let mut failures = Vec::new();
    let mut tested_count = 0;
    for successful_calls in 0..400 {
        let (mut cell, honest) = start_sealed_cell();
        save_forged_blocks(&mut cell, honest, 0..CONFLICT_COUNT);
        cell.is_sampling = false;
        cell.run_for(200);
        let data = cell.stations[honest].data.clone();
        data.fail_calls_after(successful_calls);
        cell.run_for(2 * INTERVAL_MS);
        data.clear_faults();
        if find_file(&cell, honest, ".unsigned").is_none() {
            continue;
        }
        tested_count += 1;
        cell.restart(honest);
        cell.run_for(2000);
        let (_, usage_count) = count_rows_and_usage(&mut cell, honest);
        cell.is_sampling = true;
        cell.run_for(20 * INTERVAL_MS);
        data.lose_power(PowerLoss::DropUnsynced);
        cell.restart(honest);
        cell.run_for(5000);
        let listed_count = count_listed_forgeries(&mut cell, honest);
        if (listed_count, usage_count) != (CONFLICT_COUNT as usize, 0) {
            failures.push((successful_calls, listed_count, usage_count));
        }
        if tested_count == 8 {
            break;
        }
    }
    assert_eq!((tested_count, failures), (8, Vec::new()));
}

#[test]
fn catch_up_does_not_charge_honest_peers_for_forged_testimony() {
    let (mut cell, honest, captured) = start_captured_cell();
    let peer = cell.find_holder(1);
    cell.is_sampling = false;
    cell.filter = Box::new(move |sender, receiver, _| (sender == honest) == (receiver == honest));
    // The signer exhausts its quota at `honest`, and testifies for other readings at `peer`.
    for (receiver, steps) in [(honest, 0..90), (peer, 100..190)] {
        for first in steps.map(|step| 1000 + step * 3000) {
            let forged =
                sign_forged_readings(&cell, captured, first..first + 3000, MISSING_VALUE, 1000);
            offer_excerpt(&mut cell, captured, receiver, forged);
        }
    }
    cell.run_for(1000);
    cell.filter = Box::new(|_, _, _| true);
    cell.restart(honest);
    cell.run_for(20_000);
    let peers = cell.get_status(honest).peers;
    let charges: Vec<u64> = peers
        .iter()
        .map(|peer| peer.unsupported_candidates)
        .collect();
    assert_eq!(charges[..5], [0; 5], "{charges:?}");
}

#[test]
fn acked_conflicts_return_to_a_rolled_back_disk() {
    let (mut cell, honest) = start_sealed_cell();
    let snapshot = cell.stations[honest].data.take_snapshot();
    save_at_quorum(&mut cell);
    cell.stations[honest].data.restore_snapshot(&snapshot);
    cell.restart(honest);
    cell.run_for(2 * INTERVAL_MS);
    assert_eq!(
        count_listed_forgeries(&mut cell, honest),
        CONFLICT_COUNT as usize
    );
}

#[test]
fn forged_offers_at_one_timestamp_keep_the_summary_within_a_message() {
    let (mut cell, honest, captured) = start_captured_cell();
    cell.is_sampling = false;
    let timestamp_ms = cell.now_ms - 1500;
    for first in (0..14).map(|step| 1000 + step * 3000) {
        let forged =
            sign_forged_readings(&cell, captured, first..first + 3000, MISSING_VALUE, 1000);
        offer_excerpt(&mut cell, captured, honest, forged);
        let mut payloads = Vec::new();
        for (index, copy) in
            (first..first + 3000).flat_map(|index| (0..3).map(move |copy| (index, copy)))
        {
            let values = [Some(Decimal::new(i64::MAX / 16 - i64::from(index * 3 + copy), 9)); 16];
            let bytes = Payload::encode(ClockError::from_ms(1000), 0, &values).unwrap();
            payloads.push((index, bytes));
        }
        let blocks = &encode_blocks(payloads.iter().map(|(index, payload)| Block {
            sensor: SENSOR,
            reading: pastnet_protocol::ReadingRef {
                index: *index,
                timestamp_ms,
                payload,
            },
            witnesses: None,
        }));
        // The forged testimony opens windows, for which `honest` soon asks each peer.
        let is_answered = (0..20).any(|_| {
            cell.announce_testimony(captured, honest, Vec::new());
            cell.run_for(1000);
            cell.answer_requests(captured, honest, SetKind::Windows, blocks)
        });
        assert!(is_answered);
    }
    assert!(cell.get_status(honest).repaired_blocks >= 8192);
    let size_bytes = cell.list_unsealed(honest, SENSOR).len();
    assert!(size_bytes < MAX_MESSAGE_BYTES, "{size_bytes}");
}

#[test]
fn two_damaged_copies_do_not_count_each_other_as_intact() {
    let (mut cell, honest) = start_sealed_cell();
    let [second, last_holder] = [1, 2].map(|slot| cell.find_holder(slot));
    // Slots 5 and 6 are captured: they returned shares, and now deny the blocks.
    for station_index in [honest, second, last_holder] {
        save_forged_blocks(&mut cell, station_index, 0..CONFLICT_COUNT);
    }
    cell.run_for(2 * INTERVAL_MS);
    cell.stations[last_holder].node = None;
    for station_index in [honest, second] {
        let name = find_file(&cell, station_index, ".unsigned").unwrap();
        assert!(cell.stations[station_index].data.corrupt_byte(&name, 20));
    }
    cell.run_for(10 * INTERVAL_MS);
    cell.restart(last_holder);
    cell.run_for(10 * INTERVAL_MS);
    let counts =
        [honest, second].map(|station_index| count_listed_forgeries(&mut cell, station_index));
    assert_eq!(counts, [CONFLICT_COUNT as usize; 2]);
}
