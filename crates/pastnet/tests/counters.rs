//! The exceptions of a counter, through the commands and on real processes.

mod common;

use std::fs;

use common::{Cluster, parse_json_lines};
use serde_json::Value;

const SERIES: [&str; 4] = ["--site", "pump", "--variable", "volume"];

fn replay_values(cluster: &Cluster, sensor: &str, values: &str) {
    fs::write(
        cluster.get_path("values.csv"),
        format!("volume {values} ").replace(' ', "\n"),
    )
    .unwrap();
    cluster.run_ok(&[
        "replay",
        "values.csv",
        "--sensor",
        sensor,
        "--column",
        "volume",
    ]);
}

fn compute_rows(cluster: &Cluster, options: &[&str]) -> Vec<Value> {
    let command = ["total", "--kind", "counter", "--format", "jsonl"];
    parse_json_lines(
        cluster
            .run_ok(&[&command, &SERIES[..], options].concat())
            .as_bytes(),
    )
}

/// Returns `total`, `total_max`, `estimated` and `exception_count`.
fn compute_figures(cluster: &Cluster) -> [Option<f64>; 4] {
    let row = &compute_rows(cluster, &[])[0];
    ["total", "total_max", "estimated", "exception_count"].map(|name| row[name].as_f64())
}

fn list_arguments<'a>(options: &[&'a str]) -> Vec<&'a str> {
    [
        &["annotate", "--reason", "survey", "--yes"],
        &SERIES[..],
        options,
    ]
    .concat()
}

#[test]
fn annotations_resolve_the_exceptions_of_a_register_with_two_loggers() {
    let cluster = Cluster::create_empty();
    let table = "id,site,variables,units,sample period\na,pump,volume,m3,200ms";
    fs::write(cluster.get_path("sensors.csv"), table).unwrap();
    cluster.run_ok(&[
        "init",
        "--stations",
        "7",
        "--sensors-file",
        "sensors.csv",
        "--testimony-interval",
        "500ms",
    ]);
    cluster.start_stations();
    replay_values(
        &cluster,
        "a",
        "900 1000 0 1010 5000000000000 5000000000001 10 30",
    );
    cluster.run_ok(&[
        "replace-sensor",
        "--id",
        "a",
        "--new-id",
        "b",
        "--same-register",
    ]);
    replay_values(&cluster, "b", "50 51");
    assert_eq!(
        compute_figures(&cluster),
        [Some(4_999_999_999_142.0), None, None, Some(1.0)]
    );

    let from = ["--from", "2020-01-01T00:00:00Z"];
    for options in [
        &["--max-flow", "500"][..],
        &["--reset-schedule", "often"],
        &["--accept"],
    ] {
        cluster.run_failing(&list_arguments(&[&from, options].concat()));
    }
    cluster.run_ok(&list_arguments(
        &[&from[..], &["--max-flow", "1000000 m3/s"]].concat(),
    ));
    let exceptions = compute_rows(&cluster, &["--list-exceptions"]);
    assert_eq!(
        Vec::from_iter(exceptions.iter().map(|row| &row["kind"])),
        ["excess_flow", "fall"]
    );
    assert_eq!(compute_figures(&cluster)[0], Some(152.0));

    for (exception, effect) in exceptions
        .iter()
        .zip([&["--estimate", "7000 l"][..], &["--accept"]])
    {
        let [from, to] = ["from", "to"].map(|name| exception[name].as_str().unwrap());
        cluster.run_ok(&list_arguments(
            &[&["--from", from, "--to", to], effect].concat(),
        ));
    }
    assert_eq!(
        compute_figures(&cluster),
        [162.0, 162.0, 7.0, 0.0].map(Some)
    );

    // The attribute is not inherited.
    cluster.run_ok(&["replace-sensor", "--id", "b", "--new-id", "c"]);
    let error = cluster.run_failing(&[
        "replace-sensor",
        "--id",
        "b",
        "--new-id",
        "c",
        "--same-register",
    ]);
    assert!(error.contains("was added without"), "{error}");
    replay_values(&cluster, "c", "5 6");
    let [total, total_max, _, exception_count] = compute_figures(&cluster);
    assert_eq!([total, exception_count], [163.0, 1.0].map(Some));
    assert!(total_max > total, "{total_max:?}");
    let exception = &compute_rows(&cluster, &["--list-exceptions"])[0];
    assert_eq!(exception["kind"], "meter_change");
    let [from, to] = ["from", "to"].map(|name| exception[name].as_str().unwrap());
    cluster.run_ok(&list_arguments(&["--from", from, "--to", to, "--accept"]));
    assert_eq!(
        compute_figures(&cluster),
        [163.0, 163.0, 7.0, 0.0].map(Some)
    );

    cluster.run_ok(&[
        "exhibit", "--site", "pump", "--total", "volume", "--kind", "counter", "--output",
        "exhibit",
    ]);
    let root = cluster
        .open_deployment()
        .load_registry()
        .unwrap()
        .fingerprint()
        .to_string();
    let findings = cluster.run_ok(&["verify", "exhibit", "--root", &root]);
    assert!(
        findings.contains("163.000000 m3") && findings.contains("estimated 7.000000 m3"),
        "{findings}"
    );
}
