//! Forged candidates leave memory and the log once their indices are sealed.

use std::ops::Range;

use pastnet_evidence::LeafRef;
use pastnet_evidence::read::{Request, Response};
use pastnet_notary::message::CellMessage;
use pastnet_notary::packed::push_item;
use pastnet_protocol::{
    BlockRef, FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, ReadingRef, StationId,
};
use pastnet_storage::PowerLoss;

use crate::captured::{MISSING_VALUE, SENSOR, offer_excerpt, sign_forged_readings};
use crate::cell::{STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, create_replacement, start_cell};

const CAPTURED_SLOT: u8 = 6;
/// The `min_archived_conflicts` of the honest station.
const CONFLICT_COUNT: u32 = 16;

/// Returns a cell that has sealed the indices below [`CONFLICT_COUNT`], and an honest position.
fn start_sealed_cell() -> (TestCell, usize) {
    let mut cell = start_cell();
    let honest = cell.find_holder(0);
    cell.tuning.min_archived_conflicts = CONFLICT_COUNT as usize;
    cell.restart(honest);
    cell.run_for(4 * INTERVAL_MS);
    (cell, honest)
}

/// Has the captured slot ask `receiver` to save a forged block at each of `indices`.
fn save_forged_blocks(cell: &mut TestCell, receiver: usize, indices: Range<u32>) {
    let header = FrameHeader {
        sensor: SENSOR,
        origin: CAPTURED_SLOT,
        attempt: 0,
        excluded_slots: 0,
        requests_individual_shares: false,
        key_epoch: 0,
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
    let message = CellMessage::Save {
        batch: 0,
        stated_time_ms: cell.now_ms,
        frames: &frames,
    };
    cell.inject_cell_message(cell.find_holder(CAPTURED_SLOT.into()), receiver, message);
}

/// Returns the number of forged readings that the station at `position` lists to a reader.
fn count_listed_forgeries(cell: &mut TestCell, position: usize) -> usize {
    let listing = cell.list_unsealed(position, SENSOR);
    let leaf = LeafRef::parse(&listing).unwrap();
    leaf.iter()
        .filter(|(reading, _)| reading.payload == MISSING_VALUE)
        .count()
}

/// Returns the rows without a certificate, and the candidates charged to the captured slot.
fn count_rows_and_charges(cell: &mut TestCell, position: usize) -> (u64, u64) {
    cell.is_sampling = false;
    cell.run_for(3000);
    cell.is_sampling = true;
    let status = cell.get_status(position);
    // The station at `position` holds slot 0, and is not among its peers.
    let peer = &status.peers[usize::from(CAPTURED_SLOT) - 1];
    (status.uncertified_readings, peer.unsupported_candidates)
}

#[test]
fn conflicting_blocks_leave_memory_and_stay_listed_and_charged() {
    let (mut cell, honest) = start_sealed_cell();
    let count = u64::from(CONFLICT_COUNT);
    save_forged_blocks(&mut cell, honest, 1..CONFLICT_COUNT);
    save_forged_blocks(&mut cell, honest, 9000..9001);
    cell.run_for(2 * INTERVAL_MS);
    assert_eq!(count_rows_and_charges(&mut cell, honest), (count, count));
    assert!(cell.read_segments(honest, false).is_empty());

    save_forged_blocks(&mut cell, honest, 0..1);
    cell.run_for(2 * INTERVAL_MS);
    for _ in 0..2 {
        // The block at the open index is no conflict.
        assert_eq!(count_rows_and_charges(&mut cell, honest), (1, count + 1));
        assert_eq!(count_listed_forgeries(&mut cell, honest) as u64, count + 1);
        assert_eq!(cell.read_segments(honest, false).len() as u64, count);
        cell.stations[honest]
            .data
            .lose_power(PowerLoss::DropUnsynced);
        cell.restart(honest);
    }
}

#[test]
fn archived_blocks_do_not_renew_their_origins_allowance() {
    let (mut cell, honest) = start_sealed_cell();
    // Each round adds another reading at the same 32 sealed indices; the allowance is 1,024.
    for _ in 0..40 {
        save_forged_blocks(&mut cell, honest, 0..32);
        cell.run_for(2 * INTERVAL_MS);
    }
    assert_eq!(count_listed_forgeries(&mut cell, honest), 1024);
}

#[test]
fn successor_is_not_charged_for_archived_blocks() {
    let (mut cell, honest) = start_sealed_cell();
    save_forged_blocks(&mut cell, honest, 0..CONFLICT_COUNT);
    cell.run_for(2 * INTERVAL_MS);
    let charged = (0, CONFLICT_COUNT.into());
    assert_eq!(count_rows_and_charges(&mut cell, honest), charged);
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    let captured = StationId(cell.find_holder(CAPTURED_SLOT.into()) as u16);
    let records = create_replacement(&cell, captured).records;
    let response = cell.send_request(honest, &Request::PutRecords { records });
    assert_eq!(response, Response::Stored);
    assert_eq!(count_rows_and_charges(&mut cell, honest), (0, 0));
}

#[test]
fn conflicting_testimony_is_dropped_by_the_seal() {
    let mut cell = start_cell();
    let (honest, captured) = (cell.find_holder(0), cell.find_holder(CAPTURED_SLOT.into()));
    cell.run_for(3000);
    cell.stations[captured].node = None;
    let forged = sign_forged_readings(&cell, captured, 10..30, MISSING_VALUE, 1000);
    offer_excerpt(&mut cell, captured, honest, forged);
    assert_eq!(count_rows_and_charges(&mut cell, honest), (20, 20));
    cell.run_for(5 * INTERVAL_MS);
    assert_eq!(count_rows_and_charges(&mut cell, honest), (0, 0));
    assert!(cell.read_segments(honest, false).is_empty());
}
