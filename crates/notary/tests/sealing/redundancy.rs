//! Certificates of readings that are also in a stored seal.

use pastnet_evidence::read::{Request, Response, SegmentId};
use pastnet_evidence::{
    Declaration, LeafRef, LeafWriter, RecordBody, RecordKey, Subject, Withdrawal,
};
use pastnet_notary::message::{CellMessage, SealMessage};
use pastnet_protocol::{SensorId, StationId};

use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, assert_all_sealed, create_replacement, start_cell};

/// Returns a cell whose readings are all sealed, and the ids of its seals.
pub fn create_sealed_cell() -> (TestCell, Vec<SegmentId>) {
    let mut cell = start_cell();
    cell.run_for(3 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let ids = cell.list_segments(0);
    (cell, ids)
}

/// Returns a write-back of the first sensor's readings in the seals `ids`. The station at index
/// `1 + i` signs the sealed times plus `offsets_s[i]`.
fn create_write_back(cell: &TestCell, ids: &[SegmentId], offsets_s: &[i32]) -> Request {
    create_twin_write_back(cell, cell, ids, offsets_s)
}

/// Like [`create_write_back`], with the keys of `cell` and the seals of `twin`.
pub fn create_twin_write_back(
    cell: &TestCell,
    twin: &TestCell,
    ids: &[SegmentId],
    offsets_s: &[i32],
) -> Request {
    let store = twin.open_store(0);
    let create_excerpt = |(signer, offset_s): (usize, &i32)| {
        let mut writer = LeafWriter::new(SensorId::new(CELL, 0));
        for id in ids {
            let leaves = store.read_segment(id, |reader| reader.read_all_leaves());
            for (reading, sealed_s) in LeafRef::parse(&leaves.unwrap()[0]).unwrap().iter() {
                writer.push(reading, sealed_s.saturating_add_signed(*offset_s));
            }
        }
        cell.sign_testimony(signer, writer.finish())
    };
    Request::WriteBack {
        cell: CELL,
        excerpts: (1..).zip(offsets_s).map(create_excerpt).collect(),
    }
}

#[test]
fn certificate_written_back_while_a_segment_is_damaged_is_pruned() {
    let (mut cell, ids) = create_sealed_cell();
    let write_back = create_write_back(&cell, &ids[..2], &[1; 5]);

    // The repair of the second seal prunes only the readings of that one.
    let data = &cell.stations[0].data;
    let mut files = data.list_all_files();
    files.retain(|(name, _)| name.ends_with(".seal"));
    files.sort();
    assert!(data.corrupt_byte(&files[1].0, 20));
    cell.restart(0);
    assert_eq!(cell.send_request(0, &write_back), Response::Stored);
    assert!(cell.get_status(0).unsealed_readings > 0);

    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    assert_eq!(cell.list_segments(0), ids);
}

#[test]
fn earlier_certificate_that_a_replacement_makes_later_is_pruned() {
    let (mut cell, ids) = create_sealed_cell();
    // The third smallest time precedes the seal only while the signature of station 1 counts.
    let write_back = create_write_back(&cell, &ids[..1], &[-1, -1, -1, 0, 0, 0]);
    assert_eq!(cell.send_request(0, &write_back), Response::Stored);
    assert!(cell.get_status(0).unsealed_readings > 0);

    cell.stations[1].node = None;
    let records = create_replacement(&mut cell, StationId(1), 2..7).records;
    let (request, members) = (Request::PutRecords { records }, [0, 2, 3, 4, 5, 6]);
    for station_index in members {
        assert_eq!(cell.send_request(station_index, &request), Response::Stored);
    }

    assert_all_sealed(&mut cell, members);
    assert_eq!(cell.list_segments(0), ids);
}

#[test]
fn withdrawal_restores_the_time_that_a_declaration_raised_before_the_seal() {
    // The cell is deterministic, so its twin shows the readings and their receive times.
    let (twin, ids) = create_sealed_cell();
    let write_back = create_write_back(&twin, &ids[..1], &[-20, -20, -20, 0, 0, 0]);
    let first_reading = (SensorId::new(CELL, 0), 0);
    let raised_s = twin.read_segments(0, true)[&first_reading][0];
    let send_to_all = |cell: &mut TestCell, request: &Request| {
        for station_index in 0..STATION_COUNT {
            assert_eq!(cell.send_request(station_index, request), Response::Stored);
        }
    };
    let mut cell = start_cell();
    cell.filter = Box::new(|_, _, message| {
        !matches!(message, CellMessage::Seal(SealMessage::Propose { .. }))
    });
    cell.run_for(3 * INTERVAL_MS);
    cell.is_sampling = false;
    send_to_all(&mut cell, &write_back);

    let root_key = RecordKey::from_seed(&cell.provisioned.root_key.to_seed());
    let (fingerprint, now_ms) = (cell.provisioned.registry.fingerprint(), cell.now_ms);
    let sign_record = |body| root_key.sign_record(&fingerprint, now_ms, body).unwrap();
    let create_declaration = |id| {
        sign_record(RecordBody::Declaration(Declaration {
            subject: Subject::Station {
                station: StationId(id),
                last_proven_period: None,
            },
            at_ms: now_ms - 3 * INTERVAL_MS,
            reason: "test".to_owned(),
        }))
    };
    let records: Vec<_> = (1..=3).map(create_declaration).collect();
    let withdrawal = sign_record(RecordBody::Withdrawal(Withdrawal {
        declaration: records[0].id(),
        scope: records[0].scope(),
        reason: "test".to_owned(),
    }));
    send_to_all(&mut cell, &Request::PutRecords { records });
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(12 * INTERVAL_MS);
    assert_eq!(cell.read_segments(0, true)[&first_reading], [raised_s]);

    (0..STATION_COUNT).for_each(|station_index| cell.restart(station_index));
    let records = vec![withdrawal];
    send_to_all(&mut cell, &Request::PutRecords { records });
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let mut sealed_times = cell.read_segments(0, true)[&first_reading].clone();
    sealed_times.sort_unstable();
    assert_eq!(sealed_times, [raised_s - 20, raised_s]);
}
