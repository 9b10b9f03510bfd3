//! Totals from the command line, the gateway, the archive and an exhibit.

use std::fs;

use super::*;

const FLOW_SENSORS: &str = "id,site,variables,units
a,O'Neil/1 (east),stage;flow,m;l/s
b,007,flow,l/s
c,pond,stage,m
";
const HOLD_MS: i64 = 300;

fn parse_time_ms(text: &Value) -> i64 {
    let timestamp: jiff::Timestamp = text.as_str().unwrap().parse().unwrap();
    timestamp.as_millisecond()
}

/// Returns the millionths of a litre of `sensors` before `to_ms`, added up millisecond by millisecond,
/// and the number of those milliseconds. Later rows and later sensors overwrite earlier ones.
fn integrate_rows(cluster: &Cluster, sensors: &[&str], to_ms: i64) -> (i64, usize) {
    let mut rates = std::collections::BTreeMap::new();
    for sensor in sensors {
        let (rows, _) = cluster.query_rows(&[
            "--sensor",
            sensor,
            "--variable",
            "flow",
            "--verdict",
            "verified",
        ]);
        for row in rows {
            let from_ms = parse_time_ms(&row["timestamp"]);
            let thousandths = (row["value"].as_f64().unwrap() * 1000.0).round() as i64;
            rates.extend(
                (from_ms..to_ms.min(from_ms + HOLD_MS)).map(|time_ms| (time_ms, thousandths)),
            );
        }
    }
    (rates.values().sum(), rates.len())
}

#[test]
fn every_interface_gives_the_exact_totals_of_a_site_with_two_devices() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    cluster.run_ok(&["replace-sensor", "--id", "b", "--new-id", "b2"]);
    cluster.run_fleet("3s");
    wait_until_verified(&cluster);
    let (rows, _) = cluster.query_rows(&["--sensor", "b2"]);
    let get_timestamp = |offset: usize| rows[rows.len() - offset]["timestamp"].as_str().unwrap();
    cluster.run_ok(&[
        "declare",
        "--sensor",
        "b2",
        "--at",
        get_timestamp(5),
        "--reason",
        "opened",
        "--yes",
    ]);
    let to = get_timestamp(2);

    fs::write(
        cluster.get_path("sites.csv"),
        "\u{feff}Owner;Site ID\r\nMill;007\r\nFarm;O'Neil/1 (east)\r\n",
    )
    .unwrap();
    let options = ["--sites-file", "sites.csv", "--unit", "l", "--to", to];
    let total = [&["total", "--variable", "flow"], &options[..]].concat();
    let totals = parse_json_lines(
        cluster
            .run_ok(&[&total[..], &["--format", "jsonl"]].concat())
            .as_bytes(),
    );
    assert_eq!(list_members(&totals, "/site"), ["007", "O'Neil/1 (east)"]);
    // No value of `b2` holds past its compromise.
    let sites = [(&["b", "b2"][..], get_timestamp(5)), (&["a"], to)];
    for (row, (sensors, end)) in totals.iter().zip(sites) {
        let (expected, covered_ms) = integrate_rows(&cluster, sensors, parse_time_ms(&end.into()));
        assert!(covered_ms > 3000);
        assert_eq!(
            (row["total"].as_f64().unwrap() * 1e6).round() as i64,
            expected
        );
        assert_eq!(row["covered_ms"], covered_ms);
    }

    let expected = cluster.run_ok(&total);
    let target =
        format!("/api/v1/totals?site=007&site=O'Neil/1 (east)&variable=flow&unit=l&to={to}");
    assert_eq!(fetch_ok(&cluster, &target).body, expected);
    let archived = [&total[..], &["--archive", "deployment/gateway/archive"]].concat();
    wait_until("the archive gives the totals", || {
        cluster.run_command(&archived).stdout == expected.as_bytes()
    });
    let written = cluster.run_ok(
        &[
            &["exhibit", "--total", "flow", "--output", "exhibit"],
            &options[..],
        ]
        .concat(),
    );
    assert_eq!(
        fs::read_to_string(cluster.get_path("exhibit/totals.csv")).unwrap(),
        expected
    );

    let exhibit_id = written.split_whitespace().nth(2).unwrap();
    let records = fetch_ok(&cluster, &format!("/api/v1/records?exhibit={exhibit_id}"));
    fs::write(cluster.get_path("records.json"), records.body).unwrap();
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let verify = [
        "verify",
        "exhibit",
        "--root",
        &root,
        "--records",
        "records.json",
        "--site",
    ];
    assert!(
        cluster
            .run_ok(&[&verify[..], &["007"]].concat())
            .contains("Newer records as of")
    );
    assert!(
        cluster
            .run_failing(&[&verify[..], &["pond"]].concat())
            .contains("no site \"pond\"")
    );

    for (site, variable, expected) in [
        ("pond", "stage", "a total needs a volume per time"),
        ("pond", "flow", "no sensor of site \"pond\" measures"),
        ("7", "flow", "site \"7\" is not in the registry"),
    ] {
        let error = cluster.run_failing(&["total", "--site", site, "--variable", variable]);
        assert!(error.contains(expected), "{error}");
    }
    for (target, status) in [
        ("/api/v1/totals?site=pond&variable=stage", 400),
        ("/api/v1/totals?site=007&variable=flow&unit=ml", 400),
        ("/api/v1/records?exhibit=../deployment", 404),
    ] {
        assert_eq!(send_request(&cluster, target).status, status, "{target}");
    }
}
