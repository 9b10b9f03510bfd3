//! Certificates that are no earlier than a stored seal of the same reading.

use pastnet_evidence::read::{Request, Response, SegmentId};
use pastnet_evidence::{LeafRef, LeafWriter};
use pastnet_protocol::{SensorId, StationId};

use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, assert_all_sealed, create_replacement, start_cell};

/// Returns a cell whose readings are all sealed, and the ids of its seals.
fn create_sealed_cell() -> (TestCell, Vec<SegmentId>) {
    let mut cell = start_cell();
    cell.run_for(3 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let ids = cell.list_segments(0);
    (cell, ids)
}

/// Returns a write-back of the first sensor's readings in the seals `ids`. The station at position
/// `1 + i` signs the sealed times plus `offsets_s[i]`.
fn create_write_back(cell: &TestCell, ids: &[SegmentId], offsets_s: &[i32]) -> Request {
    let store = cell.open_store(0);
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

    cell.stations[1].node = None;
    let records = create_replacement(&cell, StationId(1)).records;
    let (request, members) = (Request::PutRecords { records }, [0, 2, 3, 4, 5, 6]);
    for position in members {
        assert_eq!(cell.send_request(position, &request), Response::Stored);
    }
    assert!(cell.get_status(0).unsealed_readings > 0);

    assert_all_sealed(&mut cell, members);
    assert_eq!(cell.list_segments(0), ids);
}
