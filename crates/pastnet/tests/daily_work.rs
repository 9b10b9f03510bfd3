//! Amendments, attributes, `list`, query filters and local times, on real processes.

mod common;

use std::collections::BTreeSet;
use std::fs;

use common::{Cluster, parse_json_lines};
use serde_json::{Value, json};

const HEADER: &str = "id,site,variables,units,sample period,audible stations,Depth";
const WEIR: &str = "a,wier,stage;flow,m;l/s,200ms,station-0,3 m";
const WELL: &str = "b,well,level,m,200ms,station-1,=1+1";

fn write_table(cluster: &Cluster, lines: &[&str]) {
    fs::write(cluster.get_path("sensors.csv"), lines.join("\n")).unwrap();
}

fn start_cluster() -> Cluster {
    let cluster = Cluster::create_empty();
    write_table(&cluster, &[HEADER, WEIR, WELL]);
    let init = "init --stations 7 --sensors-file sensors.csv --testimony-interval 500ms";
    cluster.run_ok(&Vec::from_iter(init.split(' ')));
    cluster.start_stations();
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    cluster
}

/// Returns the distinct `site variable unit` of the rows that `arguments` select.
fn query_labels(cluster: &Cluster, arguments: &[&str]) -> Vec<String> {
    let (rows, is_complete) = cluster.query_rows(arguments);
    assert!(is_complete);
    let format_labels = |row: &Value| {
        ["site", "variable", "unit"]
            .map(|name| row[name].as_str().unwrap())
            .join(" ")
    };
    Vec::from_iter(BTreeSet::from_iter(rows.iter().map(format_labels)))
}

fn list_objects(cluster: &Cluster, kind: &str) -> Vec<Value> {
    parse_json_lines(
        cluster
            .run_ok(&["list", kind, "--format", "jsonl"])
            .as_bytes(),
    )
}

#[test]
fn operator_amends_the_future_and_only_the_root_key_the_past() {
    let cluster = start_cluster();
    fs::rename(
        cluster.get_path("deployment/root"),
        cluster.get_path("root"),
    )
    .unwrap();
    let add = ["add", "--sensors-file", "sensors.csv"];
    let update = [&add[..], &["--update", "--yes"]].concat();
    for (row, expected) in [
        ("a,wier,stage;flow,m;l/s,1s,station-0,3 m", "sample period"),
        (
            "a,wier,flow;stage,l/s;m,200ms,station-0,3 m",
            "order of variables",
        ),
        ("a,wier,stage,m,200ms,station-0,3 m", "number of variables"),
    ] {
        write_table(&cluster, &[HEADER, row]);
        assert!(cluster.run_failing(&update).contains(expected), "{row}");
    }
    write_table(
        &cluster,
        &[HEADER, "a,wier,stage;flow,m;l/s,200ms,station-2,3 m"],
    );
    assert!(cluster.run_failing(&add).contains("audible stations"));

    write_table(
        &cluster,
        &[HEADER, "a,wier,stage;flow,ft;l/s,200ms,station-2,4 m", WELL],
    );
    assert!(cluster.run_failing(&update[..4]).contains("not confirmed"));
    let preview = cluster.run_ok(&update);
    for expected in [
        r#"sensor "a": unit 1 "m" -> "ft""#,
        r#"attribute Depth "3 m" -> "4 m""#,
        r#""station-0" -> "station-2""#,
    ] {
        assert!(preview.contains(expected), "{preview}");
    }
    assert!(cluster.run_ok(&update).contains("Amended 0 fields"));
    let stage = ["--sensor", "a", "--variable", "stage"];
    assert_eq!(query_labels(&cluster, &stage), ["wier stage m"]);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    assert_eq!(
        query_labels(&cluster, &stage),
        ["wier stage ft", "wier stage m"]
    );

    // The columns that this table lacks keep their values.
    write_table(&cluster, &["id,site", "a,weir"]);
    let correction = [&update[..], &["--correct-past"]].concat();
    assert!(cluster.run_failing(&correction).contains("root key"));
    let output = cluster
        .build_command(&correction)
        .env("PASTNET_ROOT_KEY", "root/root.key")
        .output();
    assert!(output.unwrap().status.success());
    assert_eq!(
        query_labels(&cluster, &stage),
        ["weir stage ft", "weir stage m"]
    );
    let sensor = &list_objects(&cluster, "sensors")[0];
    assert_eq!(
        json!([
            sensor["site"],
            sensor["units"],
            sensor["audible_stations"],
            sensor["attributes"]
        ]),
        json!(["weir", ["ft", "l/s"], ["station-2"], { "Depth": "4 m" }])
    );
    let log = cluster.run_ok(&["log", "--sensor", "a"]);
    assert!(log.contains(r#"site "wier" -> "weir""#), "{log}");

    fs::write(
        cluster.get_path("stations.csv"),
        "id,reliability\nstation-3,low\n",
    )
    .unwrap();
    let update = [
        "add",
        "--stations-file",
        "stations.csv",
        "--update",
        "--yes",
    ];
    let output = cluster
        .build_command(&update)
        .env("PASTNET_ROOT_KEY", "root/root.key")
        .output();
    assert!(output.unwrap().status.success());
    assert_eq!(list_objects(&cluster, "stations")[3]["reliability"], 0.5);
}

#[test]
fn queries_filter_rows_and_take_local_times() {
    let cluster = start_cluster();
    let sites = ["--site", "wier", "--site", "well"];
    assert_eq!(
        query_labels(&cluster, &sites),
        ["well level m", "wier flow l/s", "wier stage m"]
    );
    let variables = ["--all", "--variable", "flow", "--variable", "level"];
    assert_eq!(
        query_labels(&cluster, &variables),
        ["well level m", "wier flow l/s"]
    );
    assert!(
        cluster
            .run_failing(&["query", "--all", "--variable", "Flow"])
            .contains("flow")
    );

    let declare = [
        "declare",
        "--sensor",
        "b",
        "--at",
        "2020-01-01",
        "--reason",
        "test",
        "--yes",
    ];
    assert!(
        cluster
            .run_failing(&declare)
            .contains("no time zone is set")
    );
    cluster.run_ok(&["configure", "--time-zone", "america/boise"]);
    cluster.run_ok(&declare);
    assert!(
        cluster
            .run_ok(&["log", "--sensor", "b"])
            .contains("from 2020-01-01T07:00:00.000Z")
    );
    let tainted = [
        "--all",
        "--verdict",
        "tainted",
        "--from",
        "2020-06-01 12:00",
    ];
    assert_eq!(query_labels(&cluster, &tainted), ["well level m"]);
    assert!(
        cluster
            .run_failing(&["query", "--all", "--to", "2026-11-01 01:30"])
            .contains("ambiguous")
    );

    let expected = cluster.run_ok(&["query", "--all", "--format", "jsonl"]);
    assert_eq!(
        cluster.run_ok(&["query", "--all", "--output", "rows.jsonl"]),
        ""
    );
    assert_eq!(
        fs::read_to_string(cluster.get_path("rows.jsonl")).unwrap(),
        expected
    );

    let table = cluster.run_ok(&["list", "sensors"]);
    assert!(
        table.contains(",declared,") && table.contains("1+1") && !table.contains(",=1+1"),
        "{table}"
    );
    assert_eq!(list_objects(&cluster, "sites")[0]["sensors"], json!(["b"]));
    assert_eq!(
        cluster.get_status()["stations"][0]["release"],
        env!("CARGO_PKG_VERSION")
    );
}

#[test]
fn correction_stops_at_a_dated_amendment_and_names_the_exhibits() {
    let cluster = start_cluster();
    let update = ["add", "--sensors-file", "sensors.csv", "--update", "--yes"];
    let apply_row = |row: &str, options: &[&str]| {
        write_table(&cluster, &["id,variables,units,Depth", row]);
        let output = cluster.run_command(&[&update[..], options].concat());
        assert!(output.status.success(), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let query_units = || query_labels(&cluster, &["--sensor", "b"]);
    cluster.run_ok(&["exhibit", "--sensor", "b", "--output", "early-exhibit"]);
    apply_row("b,level,fet,1", &[]);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));

    // The exhibit ends before the amendment of both fields.
    let output = apply_row("b,level,ft,1", &["--correct-past"]);
    assert!(output.contains("only from its amendment") && !output.contains("early-exhibit"));
    assert_eq!(query_units(), ["well level ft", "well level m"]);
    let output = apply_row("b,stage,ft,1", &["--correct-past"]);
    assert!(output.contains("2 fields keep") && output.contains("early-exhibit"));
    assert_eq!(query_units(), ["well stage ft", "well stage m"]);
    apply_row(
        "b,stage,ft,1",
        &["--correct-past", "--overwrite-amendments"],
    );
    assert_eq!(query_units(), ["well stage ft"]);
}

#[test]
fn listed_tables_import_without_a_change() {
    let cluster = Cluster::create_empty();
    let rows = [
        "id,site,variables,units,sample period,state,-offset",
        "a,=weir,stage;flow,;l/s,90s,Idaho,-5",
        "b,well,\"level, raw;\",,200ms,,=1+1",
    ];
    write_table(&cluster, &rows);
    cluster.run_ok(&["init", "--stations", "7", "--sensors-file", "sensors.csv"]);
    for kind in ["sensors", "stations"] {
        let table = cluster.run_ok(&["list", kind, "--offline"]);
        fs::write(cluster.get_path("listed.csv"), table).unwrap();
        let option = format!("--{kind}-file=listed.csv");
        let output = cluster.run_ok(&["add", &option, "--update", "--dry-run"]);
        assert!(
            output.contains("Would add 0 stations and 0 sensors"),
            "{output}"
        );
        assert!(output.contains("Would amend 0 fields"), "{output}");
    }
}
