//! An edited master spreadsheet changes what its editor means, or is refused.

mod common;

use std::fs;
use std::process::Output;

use common::Cluster;
use pastnet_evidence::Sensor;

const HEADER: &str = "id,site,variables,units,Owner";

fn start_cluster() -> Cluster {
    let cluster = Cluster::create_empty();
    let table = format!("{HEADER}\n0037,weir,stage,ft,North\n");
    fs::write(cluster.get_path("table.csv"), table).unwrap();
    let line = "init --stations 7 --sensors-file table.csv --testimony-interval 500ms";
    cluster.run_ok(&Vec::from_iter(line.split(' ')));
    cluster.start_stations();
    cluster
}

fn import_rows(cluster: &Cluster, rows: &str, options: &[&str]) -> Output {
    fs::write(cluster.get_path("table.csv"), format!("{HEADER}\n{rows}\n")).unwrap();
    let command = ["add", "--sensors-file", "table.csv", "--update", "--yes"];
    cluster.run_command(&[&command, options].concat())
}

#[track_caller]
fn assert_refused(output: Output, expected: &str) {
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && error.contains(expected),
        "{output:?}"
    );
}

fn get_sensor_at(cluster: &Cluster, name: &str, timestamp_ms: u64) -> Sensor {
    let registry = cluster.open_deployment().load_registry().unwrap();
    let sensor = registry.get_sensor_at(registry.find_sensor(name).unwrap(), timestamp_ms);
    sensor.unwrap().clone()
}

#[test]
fn amendment_of_a_replaced_sensor_must_reach_its_successor() {
    let cluster = start_cluster();
    cluster.run_ok(&["replace-sensor", "--id", "0037", "--new-id", "0037b"]);
    for (rows, options) in [
        ("0037,weir,stage,ft,South", &[][..]),
        ("0037,weir,stage,ft,South\n0037b,weir,stage,ft,North", &[]),
        ("0037,dam,stage,ft,North", &["--correct-past"]),
    ] {
        assert_refused(import_rows(&cluster, rows, options), "\"0037b\"");
    }
    let rows = "0037,weir,stage,ft,South\n0037b,weir,stage,ft,South";
    assert!(import_rows(&cluster, rows, &[]).status.success());
    let attributes = get_sensor_at(&cluster, "0037b", u64::MAX).attributes;
    assert_eq!(attributes.get("Owner").unwrap(), "South");
}

#[test]
fn hint_of_an_amendment_corrects_the_past() {
    let (cluster, row) = (start_cluster(), "0037,weir,stage,cm,North");
    let stdout = String::from_utf8(import_rows(&cluster, row, &[]).stdout).unwrap();
    let hint = stdout.lines().find(|line| line.contains("from now on"));
    let words = hint.unwrap().split([' ', ',']);
    let options = Vec::from_iter(words.filter(|word| word.starts_with("--")));
    let output = import_rows(&cluster, row, &["--correct-past"]);
    assert_refused(output, "nothing was corrected");
    assert!(import_rows(&cluster, row, &options).status.success());
    assert_eq!(get_sensor_at(&cluster, "0037", 0).variables[0].unit, "cm");
}

#[test]
fn id_without_its_leading_zeros_is_refused() {
    let output = import_rows(&start_cluster(), "37,weir,stage,ft,North", &[]);
    assert_refused(output, "leading zeros");
}
