//! The replica answers as `query` does, whatever happens to the stations, the registry or its files.

use std::path::PathBuf;

use pastnet_client::Client;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Parameters, RecordBody};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::common::{Signal, wait_for};
use super::feed::FeedCopy;
use super::*;

const SENSOR_COUNT: usize = 6;
const STEP_COUNT: usize = 12;

pub fn start_basin() -> Cluster {
    let timing = [
        "--sample-period",
        "200ms",
        "--testimony-interval",
        "500ms",
        "--seal-interval",
        "4s",
    ];
    let cluster = Cluster::initialize(7, SENSOR_COUNT, &timing);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    cluster
}

pub fn fetch_rows(cluster: &Cluster, target: &str) -> Result<Vec<Value>, String> {
    let response = send_request(cluster, target);
    (response.status == 200)
        .then(|| response.parse_rows())
        .ok_or(format!("{target}: {}", response.status))
}

pub fn query_all_rows(cluster: &Cluster, range: &[&str]) -> Result<Vec<Value>, String> {
    let (rows, is_complete) = cluster.query_rows(&[&["--all"], range].concat());
    is_complete.then_some(rows).ok_or("query failed".to_owned())
}

pub fn compare_rows(name: &str, actual: &[Value], expected: &[Value]) -> Result<(), String> {
    let difference = actual
        .iter()
        .zip(expected)
        .find(|(actual, expected)| actual != expected);
    (actual == expected).then_some(()).ok_or_else(|| {
        format!(
            "{name} has {} rows, expected {}: {difference:?}",
            actual.len(),
            expected.len()
        )
    })
}

/// Compares every basin-wide endpoint with `query`, while no sensor runs.
fn compare_endpoints(cluster: &Cluster, copy: &mut FeedCopy) -> Result<Vec<Value>, String> {
    let expected = query_all_rows(cluster, &[])?;
    compare_rows(
        "readings",
        &fetch_rows(cluster, "/api/v1/readings?variable=value&format=jsonl")?,
        &expected,
    )?;
    compare_rows("changes", &copy.update(cluster)?, &expected)?;
    let list_verified = |rows: &[Value]| -> Vec<Value> {
        rows.iter()
            .filter(|row| row["verdict"] == "verified")
            .cloned()
            .collect()
    };
    let sensors = expected.chunk_by(|first, second| first["sensor"] == second["sensor"]);
    let latest: Vec<_> = sensors
        .clone()
        .filter_map(|rows| list_verified(rows).pop())
        .collect();
    compare_rows(
        "latest",
        &fetch_rows(cluster, "/api/v1/latest?format=jsonl")?,
        &latest,
    )?;
    let summaries = fetch_rows(cluster, "/api/v1/summaries?interval=36500d&format=jsonl")?;
    let counts: Vec<Value> = sensors
        .map(|rows| list_verified(rows).len().into())
        .collect();
    compare_rows("summaries", &list_members(&summaries, "/count"), &counts).map(|()| expected)
}

/// Compares a random past range with `query`. A reading that is pending or uncertified in one answer
/// may be decided in the other, because they are as of different times. Any other difference fails at once.
fn compare_random_range(cluster: &Cluster, random: &mut ChaCha8Rng) {
    let to_ms = get_wall_time_ms() - random.random_range(1000..3000);
    let [from, to] =
        [to_ms - random.random_range(1..60_000), to_ms].map(pastnet_client::rows::format_timestamp);
    wait_for("the gateway to equal query", || {
        let expected = query_all_rows(cluster, &["--from", &from, "--to", &to])?;
        let actual = fetch_rows(
            cluster,
            &format!("/api/v1/readings?variable=value&format=jsonl&from={from}&to={to}"),
        )?;
        let is_decided =
            |row: &Value| row["verdict"] != "pending" && row["received_at"].is_string();
        for row in actual.iter().filter(|row| is_decided(row)) {
            let other = expected
                .iter()
                .find(|other| other["sensor"] == row["sensor"] && other["index"] == row["index"]);
            let get_decision = |row: &Value| {
                ["timestamp", "value", "verdict", "reason"].map(|name| row[name].clone())
            };
            assert!(
                other.is_none_or(
                    |other| !is_decided(other) || get_decision(other) == get_decision(row)
                ),
                "the gateway has {row}, and query {other:?}"
            );
        }
        compare_rows("readings", &actual, &expected)
    });
}

fn list_replica_files(cluster: &Cluster) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(cluster.get_path("deployment/gateway/replica")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Declares `subject` as of a few seconds ago, and returns the declaration's id.
pub fn declare_subject(cluster: &Cluster, subject: [&str; 2], age_ms: u64) -> String {
    let time = pastnet_client::rows::format_timestamp(get_wall_time_ms() - age_ms);
    let output = cluster.run_ok(
        &[
            &["declare", "--at", &time, "--reason", "test", "--yes"],
            &subject[..],
        ]
        .concat(),
    );
    output.split_whitespace().last().unwrap().to_owned()
}

#[test]
fn the_feed_has_more_until_it_has_sent_the_rows_that_a_declaration_taints() {
    let (cluster, mut copy) = (start_basin(), FeedCopy::default());
    let _fleet = cluster.spawn_fleet("1h");
    let list_verdicts = |rows: Vec<Value>| -> Vec<Value> {
        let rows = rows.iter().filter(|row| row["sensor"] == "sensor-0");
        rows.map(|row| row["verdict"].clone()).collect()
    };
    wait_until("the copy has a verified reading", || {
        copy.update(&cluster)
            .is_ok_and(|rows| list_verdicts(rows).contains(&"verified".into()))
    });
    declare_subject(&cluster, ["--sensor", "sensor-0"], 3_600_000);
    wait_until("the gateway holds the declaration", || {
        fetch_rows(&cluster, "/api/v1/readings?sensor=sensor-0&format=jsonl")
            .is_ok_and(|rows| list_verdicts(rows).contains(&"tainted".into()))
    });
    let verdicts = list_verdicts(wait_for("the cells have a quorum", || {
        copy.update(&cluster)
    }));
    assert!(!verdicts.contains(&"verified".into()), "{verdicts:?}");
}

/// `PASTNET_TEST_SEED` chooses another schedule.
#[test]
fn the_replica_equals_query_under_faults_declarations_and_withdrawals() {
    let seed = std::env::var("PASTNET_TEST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (cluster, mut random) = (start_basin(), ChaCha8Rng::seed_from_u64(seed));
    let (mut copy, mut declarations, mut stopped_stations) =
        (FeedCopy::default(), Vec::new(), Vec::new());
    let mut fleet = cluster.spawn_fleet("1h");
    wait_until("readings are verified", || {
        fetch_rows(&cluster, "/api/v1/latest?format=jsonl")
            .is_ok_and(|rows| rows.len() == SENSOR_COUNT)
    });
    let mut actions: Vec<usize> = (0..STEP_COUNT).map(|step| step % 6).collect();
    rand::seq::SliceRandom::shuffle(&mut actions[..], &mut random);
    for action in actions {
        let (sensor, station) = (
            format!("sensor-{}", random.random_range(0..SENSOR_COUNT)),
            format!("station-{}", random.random_range(0..7)),
        );
        let record_count = cluster.open_deployment().load_registry().unwrap().len();
        match action {
            0 | 1 => declarations.push(declare_subject(
                &cluster,
                ["--sensor", &sensor],
                random.random_range(0..20_000),
            )),
            2 => declarations.push(declare_subject(&cluster, ["--station", &station], 0)),
            3 if !declarations.is_empty() => {
                let id = declarations.swap_remove(random.random_range(0..declarations.len()));
                cluster.run_ok(&["withdraw", &id, "--reason", "test", "--yes"]);
            }
            4 if !stopped_stations.contains(&station) => {
                cluster.kill_station(&station);
                stopped_stations.push(station);
            }
            _ => {
                stop_gateway(
                    &cluster,
                    *[Signal::TERM, Signal::KILL].choose(&mut random).unwrap(),
                );
                cluster.run_ok(&["up", "--timeout", "120s"]);
                stopped_stations.clear();
            }
        }
        if cluster.open_deployment().load_registry().unwrap().len() > record_count {
            wait_for_new_proofs(&cluster);
        }
        compare_random_range(&cluster, &mut random);
        wait_for("the change feed", || copy.update(&cluster));
    }
    rustix::process::kill_process(rustix::process::Pid::from_child(&fleet.0), Signal::TERM)
        .unwrap();
    fleet.wait_for_success();
    let rows = wait_for("every endpoint to equal query", || {
        compare_endpoints(&cluster, &mut copy)
    });
    for verdict in ["verified", "tainted"] {
        assert!(
            rows.iter().any(|row| row["verdict"] == verdict),
            "no row is {verdict}"
        );
    }
}

#[test]
fn a_restored_damaged_or_lost_replica_changes_no_answer() {
    let (cluster, mut random, mut copy) = (
        start_basin(),
        ChaCha8Rng::seed_from_u64(0),
        FeedCopy::default(),
    );
    cluster.assert_all_verified(&cluster.run_fleet("5s"));
    wait_for("every endpoint to equal query", || {
        compare_endpoints(&cluster, &mut copy)
    });
    stop_gateway(&cluster, Signal::TERM);
    // In these files every reading is verified.
    let original_files: Vec<_> = list_replica_files(&cluster)
        .into_iter()
        .map(|path| (std::fs::read(&path).unwrap(), path))
        .collect();
    let rows = query_all_rows(&cluster, &[]).unwrap();
    cluster.run_ok(&[
        "declare",
        "--sensor",
        "sensor-0",
        "--at",
        rows[9]["timestamp"].as_str().unwrap(),
        "--reason",
        "test",
        "--yes",
    ]);
    for damaged_byte_count in [0, 10, 100, 1000, usize::MAX] {
        list_replica_files(&cluster)
            .into_iter()
            .for_each(|path| std::fs::remove_file(path).unwrap());
        for (bytes, path) in original_files
            .iter()
            .filter(|_| damaged_byte_count < usize::MAX)
        {
            let mut bytes = bytes.clone();
            let used_indices: Vec<usize> = (0..bytes.len())
                .filter(|index| bytes[*index] != 0)
                .collect();
            used_indices
                .choose_multiple(&mut random, damaged_byte_count)
                .for_each(|index| bytes[*index] ^= 1);
            std::fs::write(path, bytes).unwrap();
        }
        cluster.run_ok(&["up", "--timeout", "120s"]);
        let expected = query_all_rows(&cluster, &[]).unwrap();
        let verified: Vec<_> = expected
            .into_iter()
            .filter(|row| row["verdict"] == "verified")
            .collect();
        let first_answer = wait_for("a quorum", || {
            fetch_rows(
                &cluster,
                "/api/v1/readings?variable=value&verdict=verified&format=jsonl",
            )
        });
        compare_rows("the first answer", &first_answer, &verified).unwrap();
        wait_for("every endpoint to equal query", || {
            compare_endpoints(&cluster, &mut copy)
        });
        wait_until("the replica is rebuilt", || {
            fetch_ok(&cluster, "/metrics")
                .body
                .contains("replica_incomplete_sensors{cell=\"0\"} 0")
        });
        stop_gateway(&cluster, Signal::TERM);
    }
}

/// Publishes the deployment's parameters with another `seal_interval_ms`.
fn set_seal_interval(cluster: &Cluster, seal_interval_ms: u64) {
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let body = RecordBody::Parameters(Parameters {
        seal_interval_ms,
        ..*registry.parameters()
    });
    let (key, now_ms) = (deployment.load_root_key().unwrap(), get_wall_time_ms());
    let record = (key.sign_record(&registry.fingerprint(), now_ms, body)).unwrap();
    let client = Client::open(&deployment).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_for("a quorum to store the parameters", || {
        let write = client.write_records(vec![record.clone()]);
        runtime.block_on(write).map_err(|error| error.to_string())
    });
}

#[test]
fn testimony_that_the_cell_has_replaced_by_a_void_seal_verifies_nothing() {
    let timing = [
        "--sample-period",
        "200ms",
        "--testimony-interval",
        "500ms",
        "--seal-interval",
        "1d",
    ];
    let cluster = Cluster::initialize(7, 1, &timing);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    // No interval of a century ends during the test, so no seal is due.
    set_seal_interval(&cluster, 36_500 * 86_400_000);
    let fetch_slot = |number| {
        let mut report = cluster.fetch_report(&format!("station-{number}"));
        report.status.slots.remove(0)
    };
    // All seven stations testify, and five sign the seal.
    wait_until("the sensor has taken 5 readings", || {
        cluster.run_fleet("2s").taken.len() >= 5
    });
    let history = cluster.read_history();
    cluster.assert_all_verified(&history);
    wait_until("every station has vouched for every reading", || {
        (0..7).all(|number| fetch_slot(number).vouched_readings >= history.taken.len() as u64)
    });
    let mut copy = FeedCopy::default();
    let mut compare_with_query = |expected: &[Value]| {
        let rows = fetch_rows(&cluster, "/api/v1/readings?cell=0&format=jsonl")?;
        compare_rows("readings", &rows, expected)?;
        compare_rows("changes", &copy.update(&cluster)?, expected)
    };
    wait_for("the gateway to have the testimony", || {
        compare_with_query(&query_all_rows(&cluster, &[])?)
    });
    assert!((0..7).all(|number| fetch_slot(number).last_seal_ms.is_none()));
    cluster.kill_station("station-5");
    cluster.kill_station("station-6");
    set_seal_interval(&cluster, 2000);
    // A member without the seal would hand its certificates back to the others.
    wait_until("every running station has pruned the testimony", || {
        (0..5).all(|number| fetch_slot(number).last_seal_ms.is_some())
    });
    for station in ["station-0", "station-1", "station-2"] {
        declare_subject(&cluster, ["--station", station], 3_600_000);
    }
    wait_for("the gateway to agree with query", || {
        let expected = query_all_rows(&cluster, &[])?;
        if !expected
            .iter()
            .any(|row| row["reason"] == "notaries_compromised")
        {
            return Err("query has no row of a void seal".to_owned());
        }
        compare_with_query(&expected)
    });
}
