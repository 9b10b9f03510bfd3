//! Seals, segment repair and restoring from the archive, on real processes.

mod common;

use std::path::PathBuf;
use std::sync::Arc;

use common::{Cluster, History, wait_for, wait_until};
use pastnet_archive::Archive;
use pastnet_evidence::read::SegmentId;
use pastnet_protocol::CellId;
use pastnet_storage::{OsFileSystem, SegmentStore, get_segment_directory};

const CELL: CellId = CellId(0);
const PARAMETERS: [&str; 8] = [
    "--sample-period",
    "200ms",
    "--window-length",
    "1",
    "--testimony-interval",
    "500ms",
    "--seal-interval",
    "2s",
];

fn get_data_directory(cluster: &Cluster, station: &str) -> PathBuf {
    cluster
        .open_deployment()
        .open_station(station)
        .unwrap()
        .get_data_directory()
}

fn open_store(cluster: &Cluster, station: &str) -> SegmentStore {
    let file_system = OsFileSystem::open(get_data_directory(cluster, station)).unwrap();
    SegmentStore::open(Arc::new(file_system), &get_segment_directory(CELL))
}

/// Runs the fleet, and waits until `station-0` has sealed every reading.
fn create_sealed_history(cluster: &Cluster) -> (History, Vec<SegmentId>) {
    let history = cluster.run_fleet("5s");
    cluster.assert_all_verified(&history);
    wait_until("every reading to be sealed", || {
        let slot = &cluster.fetch_report("station-0").status.slots[0];
        slot.sealed_readings >= history.taken.len() as u64 && slot.unsealed_readings == 0
    });
    (
        history,
        open_store(cluster, "station-0")
            .list(0, u64::MAX, None, 1000)
            .unwrap(),
    )
}

/// Like [`create_sealed_history`], with a gateway that archives every seal. Also returns the archive.
fn create_archived_history(cluster: &Cluster) -> (History, Vec<SegmentId>, PathBuf) {
    let deployment = cluster.open_deployment();
    let gateway_directory = deployment.get_gateway_directory();
    std::fs::create_dir_all(&gateway_directory).unwrap();
    let config = "archive = 'configured'";
    std::fs::write(gateway_directory.join("gateway.toml"), config).unwrap();
    let location = gateway_directory.join("configured");
    cluster.run_ok(&["up"]);
    let (history, ids) = create_sealed_history(cluster);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_for("the archive to hold every seal", || {
        let archive = Archive::open(
            location.to_str().unwrap(),
            deployment.get_root_fingerprint(),
        );
        let archived =
            archive.and_then(|archive| runtime.block_on(archive.list_segments(CELL, 0..u64::MAX)));
        let archived = archived.map_err(|error| error.to_string())?;
        ids.iter()
            .all(|id| archived.contains(id))
            .then_some(())
            .ok_or(format!("it has {}", archived.len()))
    });
    (history, ids, location)
}

fn list_files(directory: PathBuf) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                list_files(path)
            } else {
                vec![path]
            }
        })
        .collect()
}

#[test]
fn corrupt_and_lost_segments_are_copied_from_peers() {
    let cluster = Cluster::start(7, 10, &PARAMETERS);
    let (history, ids) = create_sealed_history(&cluster);
    for path in
        list_files(get_data_directory(&cluster, "station-0").join(get_segment_directory(CELL)))
    {
        let mut bytes = std::fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    cluster.kill_station("station-1");
    std::fs::remove_dir_all(get_data_directory(&cluster, "station-1")).unwrap();
    cluster.start_stations();
    for station in ["station-0", "station-1"] {
        let store = open_store(&cluster, station);
        wait_until("intact segments", || {
            ids.iter().all(|id| store.read_verified_bytes(id).is_ok())
        });
    }
    // The repaired stations are now part of every quorum.
    ["station-2", "station-3"]
        .into_iter()
        .for_each(|station| cluster.kill_station(station));
    cluster.assert_all_verified(&history);
}

#[test]
fn cell_that_lost_every_station_is_restored_from_the_archive() {
    let cluster = Cluster::start(7, 10, &PARAMETERS);
    let (history, _, location) = create_archived_history(&cluster);
    cluster.run_ok(&["down"]);
    let names: Vec<String> = (0..7).map(|number| format!("station-{number}")).collect();
    names
        .iter()
        .for_each(|name| std::fs::remove_dir_all(get_data_directory(&cluster, name)).unwrap());
    assert!(cluster.run_failing(&["restore"]).contains("recover-cell"));

    let mut recovery = vec![
        "recover-cell",
        "--trust-local-clock",
        "--reason",
        "flood",
        "--yes",
        "--lost",
    ];
    recovery.extend(names.iter().map(String::as_str));
    cluster.run_ok(&recovery);
    // The new stations serve other times, and do not pass off the archived ones as empty.
    wait_for("a quorum", || {
        let (_, is_success) = cluster.query_rows(&["--all", "--from", "now"]);
        is_success.then_some(()).ok_or(String::new())
    });
    assert!(!cluster.query_rows(&["--all"]).1);

    let is_seal = |path: &PathBuf| path.to_str().unwrap().contains("segments");
    let path = list_files(location).into_iter().find(is_seal).unwrap();
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let error = cluster.run_failing(&["restore"]);
    assert!(error.contains(" 1 seals were not restored"), "{error}");
    std::fs::write(&path, bytes).unwrap();
    assert!(cluster.run_ok(&["restore"]).starts_with("Restored 1 of"));
    cluster.assert_all_verified(&history);
}

#[test]
fn restore_sends_known_records_to_each_cell_that_has_a_quorum() {
    let office = Cluster::start(14, 2, &PARAMETERS);
    let vault = office.create_second_machine();
    let registry = office.open_deployment().load_registry().unwrap();
    let list_members = |cell| {
        let members = registry.get_members(CellId(cell)).unwrap().iter();
        Vec::from_iter(members.map(|it| registry.get_station(it.station).unwrap().name.as_str()))
    };
    let (id, sensor) = registry.list_cell_sensors(CellId(1)).next().unwrap();
    let time = "2020-01-01T00:00:00Z";
    office.run_ok(&[
        "declare",
        "--sensor",
        &sensor.name,
        "--at",
        time,
        "--reason",
        "Stolen",
        "--yes",
    ]);
    let location = office.get_path("archive");
    std::fs::create_dir(&location).unwrap();
    let location = location.to_str().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let archive = Archive::open(location, registry.fingerprint()).unwrap();
        let registry = office.open_deployment().load_registry().unwrap();
        archive.save_registry(&registry).await.unwrap();
    });
    (list_members(1).iter()).for_each(|name| office.kill_station(name));
    let recovery = ["recover-cell", "--reason", "flood", "--yes", "--lost"];
    vault.run_ok(&[&recovery[..], &list_members(1)].concat());
    let records = vault.open_deployment().load_registry().unwrap();
    let records = Vec::from_iter(records.list_records().cloned());
    office.open_deployment().save_records(&records).unwrap();
    (list_members(0)[..3].iter()).for_each(|name| office.kill_station(name));

    let error = office.run_failing(&["restore", "--archive", location]);
    assert!(
        error.contains("1 cells were not restored:\ncell 0"),
        "{error}"
    );
    vault.run_command(&["log", "--sensor", &sensor.name]);
    let registry = vault.open_deployment().load_registry().unwrap();
    assert!(registry.get_compromise_time_ms(id).is_some());
}

#[test]
fn gateway_returns_the_lost_records_with_the_seals() {
    let office = Cluster::start(7, 2, &PARAMETERS);
    let vault = office.create_second_machine();
    office.run_ok(&["up"]);
    let (_, ids) = create_sealed_history(&office);
    let (deployment, runtime) = (
        office.open_deployment(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    let location = deployment.get_gateway_directory().join("archive");
    wait_until("the archive to hold every seal", || {
        let archive = Archive::open(
            location.to_str().unwrap(),
            deployment.get_root_fingerprint(),
        );
        let archived = archive.and_then(|it| runtime.block_on(it.list_segments(CELL, 0..u64::MAX)));
        archived.is_ok_and(|archived| ids.iter().all(|id| archived.contains(id)))
    });
    office.run_ok(&["down"]);
    // The archive and the vault lack this record, and the cell loses it.
    office.start_stations();
    office.run_ok(&["configure", "--time-zone", "America/Denver"]);
    office.run_ok(&["down"]);
    std::fs::remove_dir_all(office.get_path("deployment/stations")).unwrap();
    let names = Vec::from_iter((0..7).map(|number| format!("station-{number}")));
    let mut recovery = vec![
        "recover-cell",
        "--trust-local-clock",
        "--archive",
        location.to_str().unwrap(),
    ];
    recovery.extend(["--reason", "flood", "--yes", "--lost"]);
    recovery.extend(names.iter().map(String::as_str));
    vault.run_ok(&recovery);
    let registry = vault.open_deployment().load_registry().unwrap();
    (deployment.save_records(&Vec::from_iter(registry.list_records().cloned()))).unwrap();

    let _gateway = office.spawn_command(&["gateway"]);
    wait_until("the seals to return", || vault.query_rows(&["--all"]).1);
    vault.run_ok(&["log"]);
    let registry = vault.open_deployment().load_registry().unwrap();
    assert_eq!(registry.get_time_zone(), Some("America/Denver"));
}

#[test]
fn empty_member_serves_before_its_old_seals_arrive_from_the_archive() {
    let cluster = Cluster::start(7, 10, &PARAMETERS);
    let (history, ids, location) = create_archived_history(&cluster);
    let archive = location.to_str().unwrap();
    let get_copy_count = || cluster.get_status()["cells"][0]["copy_count"].as_u64();
    let export = [
        "export-station",
        "--id",
        "station-2",
        "--output",
        "bundle",
        "--archive",
        archive,
    ];
    ["station-1", "station-2"]
        .into_iter()
        .for_each(|station| cluster.kill_station(station));
    assert!(cluster.run_failing(&export).contains("has already run"));
    for station in ["station-1", "station-2"] {
        std::fs::remove_dir_all(get_data_directory(&cluster, station).join("cell-0")).unwrap();
    }
    let report = cluster.run_ok(&export);
    assert!(report.contains("archived seals"), "{report}");
    let data = OsFileSystem::open(cluster.get_path("bundle/data")).unwrap();
    let store = SegmentStore::open(Arc::new(data), &get_segment_directory(CELL));
    assert!(ids.iter().all(|id| store.read_verified_bytes(id).is_ok()));

    // Every seal is older than the horizon, and the peers' copies would take hours.
    let tuning = "recent_history_ms = 0\nhistory_pause_ms = 3600000";
    let station = cluster.open_deployment().open_station("station-1").unwrap();
    std::fs::write(station.get_directory().join("tuning.toml"), tuning).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.start_stations();
    let fetch_slot = || cluster.fetch_report("station-1").status.slots.remove(0);
    wait_until("the catch-up", || fetch_slot().is_caught_up);
    assert!(fetch_slot().horizon_ms > ids[0].last_ms);
    assert_eq!(get_copy_count(), Some(5));
    cluster.run_ok(&["restore"]);
    let store = open_store(&cluster, "station-1");
    assert!(ids.iter().all(|id| store.read_verified_bytes(id).is_ok()));

    let _station = cluster.spawn_command(&["station", "--directory", "bundle"]);
    wait_until("the exported station's old seals", || {
        get_copy_count() == Some(6)
    });
    cluster.kill_station("station-3");
    cluster.assert_all_verified(&history);
}
