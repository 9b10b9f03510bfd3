//! The gateway completes and repairs its archive.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pastnet_archive::{Archive, Checkpoint, CheckpointPage};
use pastnet_client::{Client, Query, Series};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_protocol::CellId;
use pastnet_storage::SegmentReader;

use super::archive::{verify_archived_exhibit, wait_until_archived, write_back_reading};
use super::common::wait_for;
use super::*;

/// Returns a cluster whose archive proves all readings, its root fingerprint, and the verified rows of `a`.
fn start_archived_cluster() -> (Cluster, String, usize) {
    let cluster = start_cluster();
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let row_count = wait_until_archived(&cluster, &root);
    (cluster, root, row_count)
}

/// Lists, by name, the files below `directory` whose extension is `extension`.
fn list_files(directory: PathBuf, extension: &str) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        match entry.unwrap().path() {
            path if path.is_dir() => paths.extend(list_files(path, extension)),
            path => paths.extend((path.extension() == Some(extension.as_ref())).then_some(path)),
        }
    }
    paths.sort_by_key(|path| path.file_name().map(ToOwned::to_owned));
    paths
}

pub(super) fn list_archived_files(cluster: &Cluster, extension: &str) -> Vec<PathBuf> {
    list_files(cluster.get_path("deployment/gateway/archive"), extension)
}

fn run_words(cluster: &Cluster, command: &str) -> std::process::Output {
    cluster.run_command(&Vec::from_iter(command.split(' ')))
}

pub(super) fn wait_for_success(cluster: &Cluster, command: &str) {
    wait_for(command, || {
        let _ = fs::remove_dir_all(cluster.get_path("exhibit"));
        let output = run_words(cluster, command);
        (output.status.success().then_some(()))
            .ok_or_else(|| String::from_utf8_lossy(&output.stderr).into())
    });
}

#[test]
fn seal_of_only_old_readings_is_archived_by_a_regular_pass() {
    let cluster = create_cluster_with(SENSORS);
    cluster.run_ok(&["sensor", "--id", "b", "--duration", "2s"]);
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    assert_eq!(wait_until_archived(&cluster, &root), 0);
    wait_until("the first pass has succeeded", || {
        cluster.get_status()["last_archived_ms"].is_u64()
    });
    // This is 300 seal intervals ago.
    write_back_reading(&cluster, 0, get_wall_time_ms() - 600_000);
    assert_eq!(wait_until_archived(&cluster, &root), 2);
}

#[test]
fn new_records_get_a_checkpoint_without_a_new_seal() {
    let (cluster, root, row_count) = start_archived_cluster();
    let (rows, _) = cluster.query_rows(&["--sensor", "a"]);
    let at = rows[4]["timestamp"].as_str().unwrap();
    let declare = format!("declare --sensor a --at {at} --reason opened --yes");
    assert!(run_words(&cluster, &declare).status.success());
    assert!(wait_until_archived(&cluster, &root) < row_count);

    cluster.run_ok(&["replace-sensor", "--id", "b", "--new-id", "b2"]);
    wait_for_success(
        &cluster,
        "exhibit --site 007 --archive deployment/gateway/archive --output exhibit",
    );
}

#[test]
fn archived_seals_have_the_signatures_of_every_copy() {
    let (cluster, ..) = start_archived_cluster();
    let list_signatures = |directory: &str| {
        let mut signatures = BTreeSet::new();
        for path in list_files(cluster.get_path(directory), "seal") {
            let file = fs::read(path).unwrap();
            let reader = SegmentReader::from_bytes(&file).unwrap();
            let stations = reader
                .signatures()
                .iter()
                .map(|signature| signature.station);
            signatures.extend(stations.map(|station| (reader.id(), station)));
        }
        signatures
    };
    cluster.run_fleet("6s");
    wait_until_verified(&cluster);
    let expected = list_signatures("deployment/stations");
    assert!(!expected.is_empty());
    wait_for("the archive to have every signature", || {
        match (expected.difference(&list_signatures("deployment/gateway/archive"))).count() {
            0 => Ok(()),
            count => Err(format!("it lacks {count} of {}", expected.len())),
        }
    });
}

#[test]
fn emptied_archive_is_filled_again() {
    let (cluster, root, row_count) = start_archived_cluster();
    let archive = cluster.get_path("deployment/gateway/archive/v1");
    fs::rename(archive, cluster.get_path("removed")).unwrap();
    assert_eq!(wait_until_archived(&cluster, &root), row_count);
}

#[test]
fn damaged_records_seals_and_checkpoints_are_replaced() {
    let (cluster, root, row_count) = start_archived_cluster();
    stop_gateway(&cluster, common::Signal::KILL);
    for extension in ["record", "seal", "checkpoint"] {
        for path in list_archived_files(&cluster, extension).iter().take(2) {
            let mut bytes = fs::read(path).unwrap();
            let index = bytes.len() - 20;
            bytes[index] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    assert!(verify_archived_exhibit(&cluster, &root).is_err());
    cluster.run_ok(&["up", "--timeout", "120s"]);
    assert_eq!(wait_until_archived(&cluster, &root), row_count);
}

#[test]
fn checkpoint_that_only_readers_refuse_is_replaced_and_counted() {
    let (cluster, root, row_count) = start_archived_cluster();
    stop_gateway(&cluster, common::Signal::KILL);
    let (deployment, cell) = (cluster.open_deployment(), CellId(0));
    let location = cluster.get_path("deployment/gateway/archive");
    let archive = Archive::open(
        location.to_str().unwrap(),
        deployment.get_root_fingerprint(),
    )
    .unwrap();
    let sensor = deployment
        .load_registry()
        .unwrap()
        .find_sensor("a")
        .unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for id in archive.list_checkpoints(cell, 0..u64::MAX).await.unwrap() {
            // No signature covers the ranges of a page.
            let mut checkpoint = archive.read_checkpoint(cell, &id).await.unwrap();
            (checkpoint
                .pages
                .iter_mut()
                .flat_map(|page| &mut page.ranges))
            .for_each(|range| range.sensor = sensor);
            archive
                .save_checkpoint(cell, &id, &checkpoint)
                .await
                .unwrap();
        }
    });
    assert!(verify_archived_exhibit(&cluster, &root).is_err());
    cluster.run_ok(&["up", "--timeout", "120s"]);
    assert_eq!(wait_until_archived(&cluster, &root), row_count);
    let metrics = fetch_ok(&cluster, "/metrics").body;
    assert!(metrics.contains("archive_damaged_objects_total{kind=\"checkpoint\"}"));
}

#[test]
fn time_of_a_lost_checkpoint_is_covered_again() {
    let (cluster, root, _) = start_archived_cluster();
    cluster.run_fleet("4s");
    wait_until_verified(&cluster);
    let row_count = wait_until_archived(&cluster, &root);
    stop_gateway(&cluster, common::Signal::KILL);
    let parse_last_ms = |path: &PathBuf| -> u64 {
        let name = path.file_name().unwrap().to_str().unwrap();
        name.split('-').nth(1).unwrap().parse().unwrap()
    };
    let mut paths = list_archived_files(&cluster, "checkpoint");
    paths.sort_by_key(parse_last_ms);
    let kept_ms = [&paths[0], &paths[paths.len() - 1]].map(parse_last_ms);
    paths.retain(|path| !kept_ms.contains(&parse_last_ms(path)));
    assert!(!paths.is_empty());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.run_ok(&["up", "--timeout", "120s"]);
    assert_eq!(wait_until_archived(&cluster, &root), row_count);
}

#[test]
fn sensor_that_is_published_late_is_covered_from_its_installation() {
    let header = "id,site,variables,units,parallel meter";
    let cluster = start_cluster_with(&format!("{header}\na,pump,flow,l/s,yes\n"));
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let table = format!("{header}\nb,pump,flow,l/s,yes\n");
    fs::write(cluster.get_path("added.csv"), table).unwrap();
    cluster.run_ok(&["add", "--sensors-file", "added.csv", "--offline"]);
    cluster.run_ok(&["sensor", "--id", "a", "--duration", "2s"]);
    wait_until_verified_sensor(&cluster, "a");
    wait_until_archived(&cluster, &root);
    cluster.run_ok(&["publish"]);
    wait_for_success(
        &cluster,
        "total --site pump --variable flow --archive deployment/gateway/archive",
    );
}

fn wait_until_verified_sensor(cluster: &Cluster, name: &str) {
    wait_until("every reading is verified", || {
        let (rows, is_complete) = cluster.query_rows(&["--sensor", name]);
        is_complete && rows.iter().all(|row| row["verdict"] == "verified")
    });
}

#[test]
fn running_gateway_serves_and_archives_a_cell_after_the_recovery_of_all_members() {
    let (cluster, ..) = start_archived_cluster();
    let names = Vec::from_iter((0..7).map(|number| format!("station-{number}")));
    names.iter().for_each(|name| cluster.kill_station(name));
    let recovery = format!(
        "recover-cell --trust-local-clock --reason flood --yes --lost {}",
        names.join(" ")
    );
    let output = run_words(&cluster, &recovery);
    assert!(output.status.success(), "{output:?}");
    wait_for_success(&cluster, "restore");
    let seal_count = list_archived_files(&cluster, "seal").len();
    cluster.run_ok(&["add", "--sensors", "1", "--sample-period", "200ms"]);
    wait_until("the gateway serves the cell", || {
        send_request(&cluster, "/api/v1/readings?sensor=a").status == 200
    });
    wait_until("the gateway archives a new seal", || {
        cluster.run_fleet("1s");
        list_archived_files(&cluster, "seal").len() > seal_count
    });
}

/// Waits until the gateway has completed a pass that began after this call.
pub(super) fn wait_for_archive_pass(cluster: &Cluster) {
    for _ in 0..2 {
        let start_ms = get_wall_time_ms();
        wait_until("the gateway has completed a pass", || {
            cluster.get_status()["last_archived_ms"].as_u64() > Some(start_ms)
        });
    }
}

/// Like [`start_archived_cluster`], with one sensor and a checkpoint for every seal.
fn start_fully_archived_cluster() -> (Cluster, String, usize) {
    // A longer window ends with a closing block that is sealed a minute later. If that follows a
    // recovery, the archive's range grows by a time whose completeness is rightly unproven.
    let cluster = create_cluster_with_options(
        "id,site,variables,units\na,pump,flow,l/s\n",
        &["--window-length", "1"],
    );
    cluster.run_fleet("4s");
    wait_until_verified(&cluster);
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let row_count = wait_until_archived(&cluster, &root);
    let list_roots = |extension| {
        let paths = list_archived_files(&cluster, extension);
        BTreeSet::from_iter(paths.iter().map(|path| parse_root(path)))
    };
    wait_for_archive_pass(&cluster);
    wait_until("every seal has a checkpoint", || {
        list_roots("seal").is_subset(&list_roots("checkpoint"))
    });
    (cluster, root, row_count)
}

/// Returns the root in the file name of a seal or checkpoint.
fn parse_root(path: &Path) -> String {
    let name = path.file_name().unwrap().to_str().unwrap();
    name.split(['-', '.']).nth(2).unwrap().into()
}

/// Recovers the cell from the loss of three members, and waits for the gateway's next pass.
fn recover_three_members(cluster: &Cluster) {
    let names = ["station-0", "station-1", "station-2"];
    names.iter().for_each(|name| cluster.kill_station(name));
    let recovery = ["recover-cell", "--reason", "flood", "--yes", "--lost"];
    cluster.run_ok(&[&recovery[..], &names].concat());
    wait_for_success(cluster, "restore");
    wait_for_archive_pass(cluster);
}

#[test]
fn repaired_archive_proves_its_whole_range_after_a_recovery() {
    let (cluster, root, row_count) = start_fully_archived_cluster();
    stop_gateway(&cluster, common::Signal::KILL);
    let location = cluster.get_path("deployment/gateway/archive");
    let fingerprint = cluster.open_deployment().get_root_fingerprint();
    let archive = Archive::open(location.to_str().unwrap(), fingerprint).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (cell, mut damaged) = (CellId(0), Vec::new());
        for id in archive.list_checkpoints(cell, 0..u64::MAX).await.unwrap() {
            let mut checkpoint = archive.read_checkpoint(cell, &id).await.unwrap();
            let pages = checkpoint.pages.iter_mut();
            (pages.flat_map(|page| &mut page.summaries)).for_each(|it| it.body.nonce[0] ^= 1);
            damaged.push((id, checkpoint));
        }
        fs::remove_dir_all(location.join(format!("v1/{root}/cell-0/checkpoints"))).unwrap();
        for (id, checkpoint) in &damaged {
            archive.save_checkpoint(cell, id, checkpoint).await.unwrap();
        }
    });
    cluster.run_ok(&["up", "--timeout", "120s"]);
    wait_for_archive_pass(&cluster);
    assert_eq!(wait_until_archived(&cluster, &root), row_count);
    recover_three_members(&cluster);
    assert_eq!(verify_archived_exhibit(&cluster, &root), Ok(row_count));
}

#[test]
fn archive_proves_its_last_millisecond_after_a_recovery() {
    let (cluster, root, row_count) = start_fully_archived_cluster();
    recover_three_members(&cluster);
    assert_eq!(verify_archived_exhibit(&cluster, &root), Ok(row_count));
}

#[test]
fn newer_checkpoint_of_a_recovered_cell_does_not_unprove_an_archived_range() {
    let (cluster, root, row_count) = start_fully_archived_cluster();
    recover_three_members(&cluster);
    let (deployment, cell) = (cluster.open_deployment(), CellId(0));
    let location = cluster.get_path("deployment/gateway/archive");
    let archive = Archive::open(
        location.to_str().unwrap(),
        deployment.get_root_fingerprint(),
    )
    .unwrap();
    // The gateway stores such a checkpoint when the recovered cell seals a reading of that range.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut id = archive.list_checkpoints(cell, 0..u64::MAX).await.unwrap()[0];
        let client = Client::open(&deployment).unwrap();
        let sensor = client.get_registry().find_sensor("a").unwrap();
        let query = Query::new(vec![sensor], id.first_ms, id.last_ms + 1);
        let mut pages = client.read(Query {
            keep_evidence: true,
            ..query
        });
        let page = pages.next().await.unwrap().unwrap();
        (id.seal_root, id.as_of_ms) = ([0; 32], page.as_of_ms);
        let pages = vec![CheckpointPage {
            ranges: page.series.iter().map(Series::get_range).collect(),
            summaries: page.evidence.unwrap().summaries,
            testimony: Vec::new().into(),
        }];
        archive
            .save_checkpoint(cell, &id, &Checkpoint { pages })
            .await
            .unwrap();
    });
    assert_eq!(verify_archived_exhibit(&cluster, &root), Ok(row_count));
}

#[test]
fn archive_proves_its_range_after_the_replacement_of_a_survivor() {
    let (cluster, root, row_count) = start_fully_archived_cluster();
    let location = cluster.get_path("deployment/gateway/archive");
    let fingerprint = cluster.open_deployment().get_root_fingerprint();
    let archive = Archive::open(location.to_str().unwrap(), fingerprint).unwrap();
    // A quorum has at least two of the survivors 3 to 6.
    let survivor = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let ids = archive
            .list_checkpoints(CellId(0), 0..u64::MAX)
            .await
            .unwrap();
        let checkpoint = archive.read_checkpoint(CellId(0), &ids[0]).await.unwrap();
        let summaries = checkpoint.pages[0].summaries.iter();
        summaries
            .map(|summary| summary.get_station().0)
            .max()
            .unwrap()
    });
    recover_three_members(&cluster);
    wait_for_success(
        &cluster,
        &format!("replace-station --id station-{survivor} --no-wait --reason test --yes"),
    );
    wait_for_archive_pass(&cluster);
    assert_eq!(verify_archived_exhibit(&cluster, &root), Ok(row_count));
}

#[test]
fn restore_fails_on_a_damaged_certificate_checkpoint_only_until_its_replacement() {
    let (cluster, ..) = start_archived_cluster();
    stop_gateway(&cluster, common::Signal::KILL);
    let path = list_archived_files(&cluster, "checkpoint").remove(0);
    let name = path.file_name().unwrap().to_str().unwrap();
    let seal_root = parse_root(&path);
    // A checkpoint of kept certificates has a root that is not a seal's.
    let damaged_name = name.replace(&seal_root, &"1".repeat(seal_root.len()));
    fs::write(path.with_file_name(damaged_name), "damaged").unwrap();
    assert!(cluster.run_failing(&["restore"]).contains("cannot decode"));
    cluster.run_ok(&["up", "--timeout", "120s"]);
    wait_for_archive_pass(&cluster);
    cluster.run_ok(&["restore"]);
}
