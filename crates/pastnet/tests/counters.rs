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

fn start_cluster(table: &str) -> Cluster {
    let cluster = Cluster::create_empty();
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
    cluster
}

#[test]
fn max_flow_of_a_parallel_meter_follows_its_register() {
    let cluster = start_cluster(
        "id,site,variables,units,sample period,parallel meter\na,pump,volume,m3,1s,yes\nother,pump,volume,m3,1s,yes",
    );
    cluster.run_ok(&list_arguments(&[
        "--from",
        "now",
        "--sensor",
        "a",
        "--max-flow",
        "100000 m3/s",
    ]));
    replay_values(&cluster, "a", "1000 1005");
    cluster.run_ok(&[
        "replace-sensor",
        "--id",
        "a",
        "--new-id",
        "b",
        "--same-register",
    ]);
    replay_values(&cluster, "b", "1010 9000001015 9000001020");
    let exceptions = compute_rows(&cluster, &["--list-exceptions"]);
    assert_eq!(
        Vec::from_iter(exceptions.iter().map(|row| &row["kind"])),
        ["excess_flow"]
    );
    let row = &compute_rows(&cluster, &[])[0];
    assert_eq!(row["total"].as_f64(), Some(15.0));
    assert!(
        !row["assumptions"]
            .as_str()
            .unwrap()
            .contains("no maximum flow"),
        "{row}"
    );

    // Another name for the new logger alone would take its readings from the inherited record.
    for table in ["id,site\nb,well", "id,variables,units\nb,register,m3"] {
        fs::write(cluster.get_path("names.csv"), table).unwrap();
        let command = "add --sensors-file names.csv --update --correct-past --reason typo --yes";
        let mut command = cluster.build_command(&Vec::from_iter(command.split(' ')));
        let output = command.output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains("would not apply to the readings"),
            "{table}: {message}"
        );
    }
}

#[test]
fn meter_change_counts_when_the_logger_is_replaced_too() {
    let cluster = start_cluster("id,site,variables,units,sample period\na,pump,volume,m3,1s");
    replay_values(&cluster, "a", "81000 81100 81250");
    cluster.run_ok(&list_arguments(&[
        "--from",
        "now",
        "--meter-change",
        "--last",
        "81400",
        "--first",
        "0",
    ]));
    cluster.run_ok(&["replace-sensor", "--id", "a", "--new-id", "b"]);
    replay_values(&cluster, "b", "30 70 100");
    assert_eq!(
        compute_figures(&cluster),
        [Some(500.0), None, None, Some(0.0)]
    );
}

#[test]
fn unit_of_a_retired_device_does_not_stop_later_totals() {
    let cluster = start_cluster("id,site,variables,units,sample period\na,pump,volume,cfs,1s");
    cluster.run_ok(&["replace-sensor", "--id", "a", "--new-id", "b"]);
    fs::write(
        cluster.get_path("unit.csv"),
        "id,variables,units\nb,volume,l/s",
    )
    .unwrap();
    cluster.run_ok(&[
        "add",
        "--sensors-file",
        "unit.csv",
        "--update",
        "--correct-past",
        "--reason",
        "metric",
        "--yes",
    ]);
    cluster.run_ok(&list_arguments(&[
        "--from",
        "now",
        "--to",
        "2100-01-01T00:00:00Z",
        "--offset",
        "2",
    ]));
    replay_values(&cluster, "b", "140 140");
    let output =
        cluster.run_ok(&[&["total", "--format", "jsonl", "--unit", "l"], &SERIES[..]].concat());
    assert_eq!(
        parse_json_lines(output.as_bytes())[0]["peak_flow"].as_f64(),
        Some(142.0 * 3600.0)
    );
}

#[test]
fn rating_can_derive_the_variable_of_a_retired_device() {
    let cluster = start_cluster("id,site,variables,units,sample period\na,weir,discharge,cfs,1s");
    cluster.run_ok(&["replace-sensor", "--id", "a", "--new-id", "b"]);
    fs::write(
        cluster.get_path("stage.csv"),
        "id,variables,units\nb,stage,ft",
    )
    .unwrap();
    let update = "add --sensors-file stage.csv --update --correct-past --reason gauge --yes";
    cluster.run_ok(&Vec::from_iter(update.split(' ')));
    let rating = "rating add --site weir --variable stage --coefficient 2 --exponent 1 --max-stage 9 --unit m3/s --reason survey --yes --from";
    let list_arguments = |from| Vec::from_iter(rating.split(' ').chain([from]));
    let error = cluster.run_failing(&list_arguments("2020-01-01T00:00:00Z"));
    assert!(error.contains("measures \"discharge\""), "{error}");
    cluster.run_ok(&list_arguments("now"));
}

#[test]
fn annotations_resolve_the_exceptions_of_a_register_with_two_loggers() {
    let cluster = start_cluster("id,site,variables,units,sample period\na,pump,volume,m3,200ms");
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
        [Some(152.0), None, None, Some(2.0)]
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
        [Some(162.0), None, Some(7.0), Some(0.0)]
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
    let [total, _, _, exception_count] = compute_figures(&cluster);
    assert_eq!([total, exception_count], [163.0, 1.0].map(Some));
    let exception = &compute_rows(&cluster, &["--list-exceptions"])[0];
    assert_eq!(exception["kind"], "meter_change");
    assert!(exception["maximum"].as_f64() > Some(0.0), "{exception}");
    let [from, to] = ["from", "to"].map(|name| exception[name].as_str().unwrap());
    cluster.run_ok(&list_arguments(&["--from", from, "--to", to, "--accept"]));
    assert_eq!(
        compute_figures(&cluster),
        [Some(163.0), None, Some(7.0), Some(0.0)]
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
