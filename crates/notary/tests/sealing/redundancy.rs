//! Certificates that are no earlier than a stored seal of the same reading.

use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{LeafRef, LeafWriter};
use pastnet_protocol::SensorId;

use crate::cell::{CELL, STATION_COUNT};
use crate::{INTERVAL_MS, assert_all_sealed, start_cell};

#[test]
fn certificate_written_back_while_a_segment_is_damaged_is_pruned() {
    let mut cell = start_cell();
    cell.run_for(3 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);

    // The certificate repeats the readings of two seals with a later time.
    let (sensor, ids) = (SensorId::new(CELL, 0), cell.list_segments(0));
    let mut writer = LeafWriter::new(sensor);
    for id in &ids[..2] {
        let store = cell.open_store(0);
        let leaves = store.read_segment(id, |reader| reader.read_all_leaves());
        for (reading, sealed_s) in LeafRef::parse(&leaves.unwrap()[0]).unwrap().iter() {
            writer.push(reading, sealed_s + 1);
        }
    }
    let leaf = writer.finish();
    let excerpts = (1..=5)
        .map(|signer| cell.sign_testimony(signer, leaf.clone()))
        .collect();

    // The repair of the second seal prunes only the readings of that one.
    let data = &cell.stations[0].data;
    let mut files = data.list_all_files();
    files.retain(|(name, _)| name.ends_with(".seal"));
    files.sort();
    assert!(data.corrupt_byte(&files[1].0, 20));
    cell.restart(0);
    let request = Request::WriteBack {
        cell: CELL,
        excerpts,
    };
    assert_eq!(cell.send_request(0, &request), Response::Stored);
    assert!(cell.get_status(0).unsealed_readings > 0);

    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    assert_eq!(cell.list_segments(0), ids);
}
