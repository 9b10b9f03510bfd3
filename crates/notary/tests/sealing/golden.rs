//! A station's directories, written by an earlier release, must stay usable. Never regenerate
//! them: add a directory for each new format version. `PASTNET_WRITE_GOLDEN=DIRECTORY` writes the
//! present ones. Their keys come from a fixed seed and protect nothing.

use std::path::Path;
use std::sync::Arc;

use pastnet_notary::message::{CellMessage, SetKind};
use pastnet_notary::{Node, NodeConfig, Now, SlotStatus, StationLogic, Tuning};
use pastnet_protocol::StationId;
use pastnet_storage::{FileSystem, MemoryFileSystem, OsFileSystem};

use crate::{INTERVAL_MS, start_cell};

const FINGERPRINT_FILE: &str = "fingerprint";

pub fn open_station(keys: MemoryFileSystem, data: MemoryFileSystem) -> SlotStatus {
    let root = String::from_utf8(keys.read_file(FINGERPRINT_FILE).unwrap().unwrap())
        .unwrap()
        .parse()
        .unwrap();
    let config = NodeConfig {
        station: StationId(0),
        root,
        tuning: Tuning::default(),
        seed: 0,
    };
    let now = Now {
        monotonic_ms: 0,
        wall_ms: 1_800_000_060_000,
    };
    Node::open(config, Arc::new(keys), Arc::new(data), now)
        .unwrap()
        .get_status(now)
        .slots
        .remove(0)
}

fn assert_recovered(status: &SlotStatus) {
    assert!(status.is_disk_intact && status.last_seal_ms.is_some());
    assert_eq!(
        (status.unsealed_readings, status.uncertified_readings),
        (21, 12)
    );
}

#[test]
fn version_1_station_directories_are_usable() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/v1");
    let [keys, data] = ["keys", "data"]
        .map(|name| MemoryFileSystem::load_directory(&directory.join(name)).unwrap());
    assert_recovered(&open_station(keys, data));
}

#[test]
fn present_station_directories_are_usable() {
    // The log gets a checkpoint, a seal, certified readings and readings without testimony.
    let mut cell = start_cell();
    cell.run_for(INTERVAL_MS + 3000);
    cell.filter = Box::new(|_, _, message| {
        !matches!(message, CellMessage::Testimony { .. })
            && !crate::has_items(message, SetKind::Testimony)
    });
    cell.run_for(2500);
    let station = &cell.stations[0];
    station
        .keys
        .replace_file(
            FINGERPRINT_FILE,
            cell.provisioned
                .registry
                .fingerprint()
                .to_string()
                .as_bytes(),
        )
        .unwrap();
    if let Some(directory) = std::env::var_os("PASTNET_WRITE_GOLDEN") {
        for (name, source) in [("keys", &station.keys), ("data", &station.data)] {
            let target = OsFileSystem::open(Path::new(&directory).join(name)).unwrap();
            for (file_name, _) in source.list_all_files() {
                target
                    .replace_file(&file_name, &source.read_file(&file_name).unwrap().unwrap())
                    .unwrap();
            }
        }
    }
    let (expected, actual) = (
        cell.get_status(0),
        open_station(station.keys.clone(), station.data.clone()),
    );
    assert!(actual.is_disk_intact && expected.uncertified_readings > 0);
    assert_eq!(
        (actual.unsealed_readings, actual.last_seal_ms),
        (expected.unsealed_readings, expected.last_seal_ms)
    );
}
