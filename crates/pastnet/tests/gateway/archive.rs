//! The archive in a directory.

use std::fs;

use super::common::wait_for;
use super::*;

/// Exports sensor `a` from the archive alone and verifies the exhibit. Returns its verified rows' count.
fn verify_archived_exhibit(cluster: &Cluster, root: &str) -> Result<usize, String> {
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
            return Err(String::from_utf8_lossy(&output.stderr).into());
        }
    }
    Ok(fs::read_to_string(cluster.get_path("exhibit/readings.csv"))
        .unwrap()
        .matches(",verified,")
        .count())
}

/// Returns the number of verified rows of sensor `a`, once the archive proves them all.
fn wait_until_archived(cluster: &Cluster, root: &str) -> usize {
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
