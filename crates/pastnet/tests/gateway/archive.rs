//! The archive in a directory.

use std::fs;

use pastnet_archive::Archive;
use pastnet_client::Client;
use pastnet_evidence::read::{Request, Response as StationResponse};
use pastnet_evidence::{
    Excerpt, LeafWriter, MerkleTree, Signer, Statement, StatementKind, hash_leaf,
};
use pastnet_protocol::{CellId, ClockError, Decimal, Payload, ReadingRef};
use pastnet_storage::Segment;
use pastnet_storage::key_files::SIGNER_FILE;

use super::common::wait_for;
use super::*;

/// Exports sensor `a` from the archive alone and verifies the exhibit. Returns its verified rows' count.
pub(super) fn verify_archived_exhibit(cluster: &Cluster, root: &str) -> Result<usize, String> {
    let _ = fs::remove_dir_all(cluster.get_path("exhibit"));
    let export = [
        "exhibit",
        "--sensor",
        "a",
        "--archive",
        "deployment/gateway/archive",
        "--root",
        root,
        "--output",
        "exhibit",
    ];
    for arguments in [&export[..], &["verify", "exhibit", "--root", root]] {
        let output = cluster.run_command(arguments);
        if !output.status.success() {
            return Err(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into());
        }
    }
    Ok(fs::read_to_string(cluster.get_path("exhibit/readings.csv"))
        .unwrap()
        .matches(",verified,")
        .count())
}

/// Returns the number of verified rows of sensor `a`, once the archive proves them all.
pub(super) fn wait_until_archived(cluster: &Cluster, root: &str) -> usize {
    let expected = cluster
        .run_ok(&["query", "--sensor", "a"])
        .matches(",verified,")
        .count();
    wait_for(
        "the archive to cover every reading",
        || match verify_archived_exhibit(cluster, root)? {
            count if count == expected => Ok(count),
            count => Err(format!("{count} of {expected} rows")),
        },
    )
}

#[test]
fn an_exhibit_from_the_archive_verifies_after_a_replacement_and_with_the_whole_cell_gone() {
    let cluster = start_cluster();
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let first_count = wait_until_archived(&cluster, &root);
    assert!(first_count > 0);
    wait_until("status shows the archive", || {
        cluster.get_status()["last_archived_ms"].is_u64()
    });

    // With five stations running, station-0 signs every new seal and checkpoint.
    ["station-5", "station-6"]
        .into_iter()
        .for_each(|station| cluster.kill_station(station));
    cluster.run_fleet("2s");
    wait_until_verified(&cluster);
    let second_count = wait_until_archived(&cluster, &root);
    assert!(second_count > first_count);
    cluster.start_stations();
    cluster.run_ok(&[
        "replace-station",
        "--id",
        "station-0",
        "--new-id",
        "spare",
        "--reason",
        "flooded",
        "--yes",
    ]);
    cluster.start_stations();
    let archive = cluster
        .get_path("deployment/gateway/archive/v1")
        .join(&root);
    let record_count = cluster.open_deployment().load_registry().unwrap().len();
    wait_until("the replacement is archived", || {
        fs::read_dir(archive.join("registry")).unwrap().count() >= record_count
    });
    assert_eq!(wait_until_archived(&cluster, &root), second_count);

    cluster.run_ok(&["down"]);
    fs::remove_dir_all(cluster.get_path("deployment/stations")).unwrap();
    assert_eq!(verify_archived_exhibit(&cluster, &root), Ok(second_count));
}

#[test]
fn a_seal_archived_with_only_q_signatures_gets_a_spare_one_before_its_checkpoint() {
    let cluster = start_cluster();
    let (cell, root) = (CellId(0), cluster.open_deployment().get_root_fingerprint());
    let expected_count = wait_until_archived(&cluster, &root.to_string());
    stop_gateway(&cluster, common::Signal::KILL);
    let location = cluster.get_path("deployment/gateway/archive");
    let archive = Archive::open(location.to_str().unwrap(), root).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let read_segment = |id| {
        let file = runtime.block_on(archive.read_segment(cell, &id)).unwrap();
        Segment::parse(&file).unwrap().0
    };
    let mut ids = (runtime.block_on(archive.list_segments(cell, 0..u64::MAX))).unwrap();
    ids.retain(|id| id.is_signed && read_segment(*id).signatures().len() > 5);
    assert!(!ids.is_empty());
    // This is the state after a download from a station that did not wait for the spare signature.
    for id in &ids {
        let mut segment = read_segment(*id);
        segment.set_signatures(segment.signatures()[..5].to_vec());
        (runtime.block_on(archive.save_segment(cell, &segment))).unwrap();
    }
    fs::remove_dir_all(location.join(format!("v1/{root}/cell-0/checkpoints"))).unwrap();

    cluster.run_ok(&["up", "--timeout", "120s"]);
    wait_until("every archived seal has a spare signature", || {
        (ids.iter()).all(|id| read_segment(*id).signatures().len() > 5)
    });
    assert_eq!(
        wait_until_archived(&cluster, &root.to_string()),
        expected_count
    );
}

/// Returns the testimony of `station-0` to `station-4` for a new reading of sensor `a`.
pub(super) fn sign_reading(cluster: &Cluster, index: u32, timestamp_ms: u64) -> Vec<Excerpt> {
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let cell = CellId(0);
    let mut sensors = registry.list_cell_sensors(cell);
    let (sensor, _) = sensors.find(|(_, sensor)| sensor.name == "a").unwrap();
    let payload =
        Payload::encode(ClockError::from_ms(1000), 0, &[Some(Decimal::new(1, 0)); 2]).unwrap();
    let mut leaf = LeafWriter::new(sensor);
    let reading = ReadingRef {
        index,
        timestamp_ms,
        payload: &payload,
    };
    leaf.push(reading, (timestamp_ms / 1000) as u32);
    let leaf = leaf.finish();
    let tree = MerkleTree::from_leaf_hashes(vec![hash_leaf(&leaf)]);
    let statement = Statement::from_tree(StatementKind::Testimony, cell, &tree);
    let create_excerpt = |number| {
        let station = deployment
            .open_station(&format!("station-{number}"))
            .unwrap();
        let path = station.get_keys_directory().join(SIGNER_FILE);
        let signer = Signer::from_bytes(&fs::read(path).unwrap()).unwrap();
        Excerpt {
            statement,
            signatures: vec![signer.sign(&statement.digest(&registry.fingerprint()))],
            leaf_index: 0,
            leaf: leaf.clone(),
            proof: Vec::new(),
        }
    };
    (0..5).map(create_excerpt).collect()
}

/// Gives every station the certificate of [`sign_reading`].
pub(super) fn write_back_reading(cluster: &Cluster, index: u32, timestamp_ms: u64) {
    let deployment = cluster.open_deployment();
    let (registry, cell) = (deployment.load_registry().unwrap(), CellId(0));
    let excerpts = sign_reading(cluster, index, timestamp_ms);
    let request = Request::WriteBack { cell, excerpts };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&deployment).unwrap();
        for member in registry.get_members(cell).unwrap() {
            let response = client.request(member.station, &request).await;
            assert_eq!(response.unwrap(), StationResponse::Stored);
        }
    });
}

fn declare_three_stations(cluster: &Cluster) {
    for station in ["station-0", "station-1", "station-2"] {
        cluster.run_ok(&[
            "declare",
            "--station",
            station,
            "--at",
            "now",
            "--reason",
            "stolen",
            "--yes",
        ]);
    }
}

fn count_rows(csv: &str) -> [usize; 3] {
    [",verified,", ",conflict", ",notaries_compromised"].map(|text| csv.matches(text).count())
}

/// Waits until an exhibit from the archive has the `expected` result of [`count_rows`].
fn wait_for_archived_counts(cluster: &Cluster, root: &str, expected: [usize; 3]) {
    wait_for("the archive to have the certificates", || {
        // The rows match the evidence, and the only finding is that of the declared signers.
        match verify_archived_exhibit(cluster, root) {
            Err(output) if output.contains("completeness is unproven") => {}
            result => return Err(format!("{result:?}")),
        }
        match count_rows(&fs::read_to_string(cluster.get_path("exhibit/readings.csv")).unwrap()) {
            counts if counts == expected => Ok(()),
            counts => Err(format!("it has the row counts {counts:?}")),
        }
    });
}

#[test]
fn a_voided_certificate_that_only_another_interval_refutes_is_unverifiable_in_the_archive() {
    let cluster = start_cluster();
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let verified_count = wait_until_archived(&cluster, &root);
    declare_three_stations(&cluster);
    // The readings that refute index 1 are all in earlier seal intervals.
    let timestamp_ms = pastnet_deployment::time::get_wall_time_ms();
    write_back_reading(&cluster, 1, timestamp_ms);
    cluster.kill_station("station-5");
    cluster.kill_station("station-6");
    let all_times = cluster.run_ok(&["query", "--sensor", "a"]);
    assert_eq!(count_rows(&all_times), [verified_count, 2, 0]);
    wait_for_archived_counts(&cluster, &root, [verified_count, 0, 2]);
}

/// Returns the timestamp of a reading of `a` that does not start a seal interval. A certificate's checkpoint covers
/// one aligned seal interval, and shows only the conflicts in it.
fn find_refuting_ms(cluster: &Cluster) -> u64 {
    let registry = cluster.open_deployment().load_registry().unwrap();
    (query_stage_rows(cluster).iter())
        .map(|row| {
            row["timestamp"]
                .as_str()
                .unwrap()
                .parse::<jiff::Timestamp>()
        })
        .map(|timestamp| timestamp.unwrap().as_millisecond() as u64)
        .find(|timestamp_ms| timestamp_ms % registry.parameters().seal_interval_ms != 0)
        .unwrap()
}

#[test]
fn a_kept_certificate_is_archived_although_an_earlier_checkpoint_has_a_later_as_of_time() {
    let cluster = start_cluster();
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let (verified_count, refuting_ms) = (
        wait_until_archived(&cluster, &root),
        find_refuting_ms(&cluster),
    );
    stop_gateway(&cluster, common::Signal::TERM);
    // For the next 20 s, the members state earlier times than these checkpoints have.
    let as_of_ms = pastnet_deployment::time::get_wall_time_ms() + 20_000;
    for path in super::archive_repair::list_archived_files(&cluster, "checkpoint") {
        fs::rename(
            &path,
            path.with_extension("")
                .with_extension(format!("{as_of_ms}.checkpoint")),
        )
        .unwrap();
    }
    cluster.run_ok(&["up", "--timeout", "120s"]);
    declare_three_stations(&cluster);
    write_back_reading(&cluster, 1000, refuting_ms - 1);
    cluster.kill_station("station-5");
    cluster.kill_station("station-6");
    wait_for("the archive to have the certificate", || {
        let result = verify_archived_exhibit(&cluster, &root);
        let rows = fs::read_to_string(cluster.get_path("exhibit/readings.csv")).unwrap_or_default();
        (count_rows(&rows) == [verified_count, 2, 0])
            .then_some(())
            .ok_or(format!("{result:?}"))
    });
}

#[test]
fn certificates_that_no_seal_can_replace_are_archived_and_restored() {
    let cluster = start_cluster();
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    wait_until_archived(&cluster, &root);
    let query_counts = || count_rows(&cluster.run_ok(&["query", "--sensor", "a"]));
    let [verified_count, ..] = query_counts();
    let (deployment, refuting_ms) = (cluster.open_deployment(), find_refuting_ms(&cluster));

    // Three of the five signers of each certificate are declared, so no signer would seal it.
    declare_three_stations(&cluster);
    // The first is in a time that has its checkpoint, and the second follows the last checkpoint.
    write_back_reading(&cluster, 1000, refuting_ms - 1);
    write_back_reading(&cluster, 2000, pastnet_deployment::time::get_wall_time_ms());
    // Every further checkpoint then has the summaries of all three declared stations.
    cluster.kill_station("station-5");
    cluster.kill_station("station-6");
    let expected = query_counts();
    // Each reading has a row for each of the two variables.
    assert_eq!(expected, [verified_count, 2, 2]);
    wait_for_archived_counts(&cluster, &root, expected);

    cluster.run_ok(&["down"]);
    let names = Vec::from_iter((0..7).map(|number| format!("station-{number}")));
    for name in &names {
        fs::remove_dir_all(deployment.open_station(name).unwrap().get_data_directory()).unwrap();
    }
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
    wait_until("the new stations have a quorum", || {
        cluster.query_rows(&["--all", "--from", "now"]).1
    });
    cluster.run_ok(&["restore"]);
    assert_eq!(query_counts(), expected);
}

#[test]
fn checkpoint_whose_as_of_time_precedes_its_end_is_repeated() {
    let cluster = start_cluster();
    let (cell, root) = (CellId(0), cluster.open_deployment().get_root_fingerprint());
    wait_until_archived(&cluster, &root.to_string());
    stop_gateway(&cluster, common::Signal::KILL);
    let location = cluster.get_path("deployment/gateway/archive");
    let archive = Archive::open(location.to_str().unwrap(), root).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let list_ids = || (runtime.block_on(archive.list_checkpoints(cell, 0..u64::MAX))).unwrap();
    let read_checkpoint = |id| {
        (
            id,
            runtime
                .block_on(archive.read_checkpoint(cell, &id))
                .unwrap(),
        )
    };
    let checkpoints = Vec::from_iter(list_ids().into_iter().map(read_checkpoint));
    fs::remove_dir_all(location.join(format!("v1/{root}/cell-0/checkpoints"))).unwrap();
    for (id, checkpoint) in &checkpoints {
        let mut id = *id;
        id.as_of_ms = id.last_ms - 600_000;
        (runtime.block_on(archive.save_checkpoint(cell, &id, checkpoint))).unwrap();
    }

    cluster.run_ok(&["up", "--timeout", "120s"]);
    wait_until("every checkpoint is repeated", || {
        let ids = list_ids();
        checkpoints.iter().all(|(old, _)| {
            (ids.iter()).any(|id| id.seal_root == old.seal_root && id.as_of_ms > id.last_ms)
        })
    });
}
