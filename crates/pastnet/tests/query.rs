//! `replay`, `query`, `declare`, `withdraw`, `log` and `demo` on real station processes.

mod common;

use std::io::Read;
use std::process::Stdio;
use std::time::Duration;

use common::{BackgroundProcess, Cluster, parse_json_lines, wait_for};
use pastnet::demo::restart_sensor;
use pastnet::demo::theft::StolenSensor;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_fleet::Fleet;
use pastnet_protocol::{Decimal, KEY_PERIOD_MS};
use serde_json::Value;

const SAMPLE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../samples/usgs_03287500_iv.rdb"
);
const FAST_TESTIMONY: &[&str] = &["--testimony-interval", "500ms"];

fn list_verdicts(cluster: &Cluster, sensor: &str) -> Vec<String> {
    let (rows, has_succeeded) = cluster.query_rows(&["--sensor", sensor]);
    assert!(has_succeeded);
    rows.iter()
        .map(|row| row["verdict"].as_str().unwrap().to_owned())
        .collect()
}

/// Replays three values and waits for their verdicts.
fn replay_values(cluster: &Cluster, sensor: &str) {
    std::fs::write(cluster.get_path("values.csv"), "stage\n1.0\n-2.5\n3\n").unwrap();
    let output = cluster.run_ok(&[
        "replay",
        "values.csv",
        "--sensor",
        sensor,
        "--column",
        "stage",
        "--timeout",
        "120s",
    ]);
    assert!(output.contains("3 verified"), "{output}");
}

#[test]
fn replayed_gauge_file_returns_verified_with_exact_values() {
    let cluster = Cluster::start(7, 1, FAST_TESTIMONY);
    cluster.run_ok(&[
        "replay",
        SAMPLE_PATH,
        "--sensor",
        "sensor-0",
        "--column",
        "02_00060",
        "--timeout",
        "120s",
    ]);
    let sample = std::fs::read_to_string(SAMPLE_PATH).unwrap();
    let data_lines = sample.lines().filter(|line| line.starts_with("USGS\t"));
    let expected: Vec<_> = data_lines
        .map(|line| (line.split('\t').nth(6).unwrap(), "verified"))
        .collect();
    assert_eq!(
        (
            expected.len(),
            expected
                .iter()
                .filter(|(value, _)| value.is_empty())
                .count()
        ),
        (6871, 272)
    );
    let output = cluster.run_ok(&["query", "--sensor", "sensor-0"]);
    let rows = output
        .lines()
        .skip(1)
        .map(|line| line.split(',').collect::<Vec<_>>());
    assert!(rows.map(|cells| (cells[5], cells[7])).eq(expected));
}

/// Each forgery uses its own sensor, so that none fails because it shares a window with another.
#[test]
fn stolen_state_forges_only_the_present_and_only_until_it_is_declared() {
    let cluster = Cluster::start(7, 4, FAST_TESTIMONY);
    let names = ["sensor-0", "sensor-1", "sensor-2", "sensor-3"];
    names.iter().for_each(|name| replay_values(&cluster, name));
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let fleet = Fleet::open(&deployment, &registry, None).unwrap();
    let mut sensors = names.map(|name| {
        fleet
            .get_sensor(registry.find_sensor(name).unwrap())
            .unwrap()
            .clone()
    });
    sensors
        .iter_mut()
        .for_each(|sensor| restart_sensor(sensor).unwrap());
    let (value, jam_ms) = (Decimal::new(900, 0), get_wall_time_ms());
    let buffered = [0, 3].map(|index| {
        sensors[index]
            .take_reading(jam_ms, &[Some(Decimal::new(1, 0))])
            .unwrap()
    });
    common::wait_until("the time keys to be erased", || {
        sensors
            .iter_mut()
            .for_each(|sensor| sensor.handle_timeout(get_wall_time_ms()));
        sensors
            .iter()
            .all(|sensor| u64::from(sensor.get_slot_keys(0).time_period) * KEY_PERIOD_MS > jam_ms)
    });

    let theft_ms = get_wall_time_ms();
    let mut thieves = sensors.each_ref().map(StolenSensor::new);
    thieves[0]
        .rewrite_reading(buffered[0].index, value)
        .unwrap();
    thieves[1].append_reading(jam_ms, &[Some(value)]).unwrap();
    // The controls: a forgery with the present time, and a buffered reading that is left alone.
    thieves[2].append_reading(theft_ms, &[Some(value)]).unwrap();
    for thief in &mut thieves {
        thief.close_windows(theft_ms).unwrap();
        thief
            .transmit_blocks(registry.list_stations().next().unwrap().radio_address)
            .unwrap();
    }
    wait_for("the notaries to decide", || {
        let (rows, _) = cluster.query_rows(&["--all", "--from", &format_timestamp(jam_ms)]);
        let mut reasons: Vec<_> = rows
            .iter()
            .map(|row| (row["sensor"].as_str().unwrap(), row["reason"].as_str()))
            .collect();
        reasons.sort_unstable();
        let expected = names.into_iter().zip([
            Some("witness_mismatch"),
            Some("witness_mismatch"),
            None,
            None,
        ]);
        reasons
            .iter()
            .copied()
            .eq(expected)
            .then_some(())
            .ok_or(format!("{reasons:?}"))
    });

    let (rows, _) =
        cluster.query_rows(&["--sensor", names[0], "--from", &format_timestamp(jam_ms)]);
    assert_eq!(
        (&rows[0]["value"], &rows[0]["claimed_value"]),
        (&Value::Null, &Value::from(900))
    );

    let subjects = [
        "--sensor", names[0], "--sensor", names[1], "--sensor", names[2],
    ];
    cluster.run_ok(
        &[
            &[
                "declare",
                "--at",
                &format_timestamp(theft_ms),
                "--reason",
                "stolen",
                "--yes",
            ],
            &subjects[..],
        ]
        .concat(),
    );
    for (name, expected) in names
        .into_iter()
        .zip(["pending", "pending", "tainted", "verified"])
    {
        assert_eq!(
            list_verdicts(&cluster, name),
            ["verified", "verified", "verified", expected],
            "{name}"
        );
    }
}

#[test]
fn list_is_declared_previewed_logged_and_withdrawn() {
    let cluster = Cluster::start(14, 1000, FAST_TESTIMONY);
    replay_values(&cluster, "sensor-7");
    let rows: String = (0..1000)
        .map(|number| format!("sensor-{number};x\n"))
        .collect();
    std::fs::write(
        cluster.get_path("list.csv"),
        format!("Flood damage\nSensor ID;Note\n{rows}"),
    )
    .unwrap();
    std::fs::write(
        cluster.get_path("bad.txt"),
        "sensor-x\nsensor-1\nsensor-y\n",
    )
    .unwrap();
    let declare = |file| {
        [
            "declare",
            "--at",
            "2020-01-01T00:00:00Z",
            "--reason",
            "flood",
            "--sensors-file",
            file,
        ]
    };

    let error = cluster.run_failing(&[&declare("bad.txt")[..], &["--yes"]].concat());
    assert!(
        error.contains("line 1: sensor \"sensor-x\"")
            && error.contains("line 3: sensor \"sensor-y\""),
        "{error}"
    );
    let preview = cluster.run_failing(&declare("list.csv"));
    assert!(
        preview.contains("3 from verified to tainted") && preview.contains("not confirmed"),
        "{preview}"
    );
    assert_eq!(list_verdicts(&cluster, "sensor-7"), ["verified"; 3]);

    // The old local registry stands for another operator's machine, which must ask the stations.
    let registry_path = cluster.get_path("deployment/registry");
    let old_registry = std::fs::read(&registry_path).unwrap();
    let ids = cluster.run_ok(&[&declare("list.csv")[..], &["--yes"]].concat());
    std::fs::write(&registry_path, old_registry).unwrap();
    assert_eq!(list_verdicts(&cluster, "sensor-7"), ["tainted"; 3]);
    let log = parse_json_lines(cluster.run_ok(&["log", "--json"]).as_bytes());
    assert_eq!(
        log.iter()
            .filter_map(|record| record["subjects"].as_array())
            .map(Vec::len)
            .sum::<usize>(),
        1000
    );

    for id in ids.lines() {
        cluster.run_ok(&["withdraw", &id[..12], "--reason", "false alarm", "--yes"]);
    }
    assert_eq!(list_verdicts(&cluster, "sensor-7"), ["verified"; 3]);
    let log = parse_json_lines(
        cluster
            .run_ok(&["log", "--json", "--sensor", "sensor-7"])
            .as_bytes(),
    );
    let get_fields = |record: &Value| {
        ["kind", "state", "reason"].map(|key| record[key].as_str().unwrap().to_owned())
    };
    let expected = [
        ["declaration", "withdrawn", "flood"],
        ["withdrawal", "effective", "false alarm"],
    ];
    assert_eq!(log.iter().map(get_fields).collect::<Vec<_>>(), expected);
}

#[test]
fn dead_station_is_exposed_from_its_last_signature() {
    let cluster = Cluster::start(7, 1, FAST_TESTIMONY);
    ["station-5", "station-6"]
        .iter()
        .for_each(|station| cluster.kill_station(station));
    // With five stations left, the verdicts prove that each of them has signed.
    replay_values(&cluster, "sensor-0");
    cluster.start_stations();
    cluster.kill_station("station-0");
    let now_ms = get_wall_time_ms();
    let at = format_timestamp(now_ms + 86_400_000);
    cluster.run_ok(&[
        "declare",
        "--station",
        "station-0",
        "--at",
        &at,
        "--reason",
        "stolen",
        "--yes",
    ]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let capture_period = registry.get_capture_period(registry.find_station("station-0").unwrap());
    assert!(capture_period.unwrap() <= pastnet_evidence::get_key_period(now_ms));
    assert_eq!(list_verdicts(&cluster, "sensor-0"), ["verified"; 3]);
}

#[test]
fn unknown_sensor_error_names_a_similar_identifier() {
    let cluster = Cluster::start(7, 12, FAST_TESTIMONY);
    for (name, expected) in [
        ("1", r#"one known sensor is "sensor-1""#),
        ("Sensor-11", r#"one known sensor is "sensor-11""#),
        ("site-3", r#"it is a site, with the sensor "sensor-3""#),
        ("station-1", "it is a station"),
    ] {
        let message = cluster.run_failing(&["query", "--sensor", name]);
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn without_a_quorum_rows_are_pending_and_commands_fail() {
    let cluster = Cluster::start(7, 1, FAST_TESTIMONY);
    replay_values(&cluster, "sensor-0");
    assert!(
        cluster
            .run_failing(&["query", "--sensor", "sensor-9"])
            .contains("\"sensor-9\" is not in the registry")
    );
    ["station-0", "station-3", "station-6"]
        .iter()
        .for_each(|station| cluster.kill_station(station));
    let (rows, has_succeeded) = cluster.query_rows(&["--sensor", "sensor-0"]);
    assert!(!has_succeeded);
    assert_eq!(
        rows.iter().map(|row| &row["reason"]).collect::<Vec<_>>(),
        ["no_quorum"; 3]
    );
    let error = cluster.run_failing(&[
        "declare", "--sensor", "sensor-0", "--at", "now", "--reason", "stolen", "--yes",
    ]);
    assert!(
        error.contains("not acknowledged") && error.contains("station-3"),
        "{error}"
    );
    let error = cluster.run_failing(&[
        "replay",
        "values.csv",
        "--sensor",
        "sensor-0",
        "--column",
        "stage",
    ]);
    assert!(error.contains("nothing was replayed"), "{error}");
}

#[test]
fn demo_runs_and_removes_its_directory() {
    let cluster = Cluster::create_empty();
    let output = cluster
        .build_command(&["demo"])
        .current_dir(cluster.get_path(""))
        .env("TMPDIR", cluster.get_path(""))
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && text.contains("tainted (after_compromise)"),
        "{text}"
    );
    let mut names = std::fs::read_dir(cluster.get_path(""))
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    assert!(text.contains(cluster.get_path("pastnet-demo-").to_str().unwrap()));
    assert!(!names.any(|name| name.to_string_lossy().starts_with("pastnet-demo-")));
}

#[test]
fn script_cannot_replay_the_same_values_twice() {
    let cluster = Cluster::start(7, 1, FAST_TESTIMONY);
    let replay = |values: &str, options: &[&str]| {
        std::fs::write(cluster.get_path("values.csv"), format!("stage\n{values}")).unwrap();
        let arguments = "replay values.csv --sensor sensor-0 --column stage --timeout 120s";
        let arguments = Vec::from_iter(arguments.split(' ').chain(options.iter().copied()));
        cluster.run_command(&arguments).status.success()
    };
    assert!(replay("1\nNAN\n3\n", &[]) && replay("4\n5\n6\n", &[]));
    for repeated in [
        "4\n5\n6\n",
        "1\nNAN\n3\n",
        "5\n6\n7\n8\n",
        "4\n5\n6\n7\n8\n",
        "4.0\n5\n6.00\n",
    ] {
        assert!(!replay(repeated, &[]), "{repeated:?}");
    }
    assert_eq!(list_verdicts(&cluster, "sensor-0").len(), 6);
    assert!(replay("4\n5\n6\n", &["--yes"]));
    assert!(replay("7\n7\n", &[]) && replay("7\n7\n8\n", &[]));
    assert!(replay("7\n7\nNAN\nNAN\n", &[]));
}

#[test]
fn script_cannot_replay_an_overlap_of_one_repeated_value() {
    let cluster = Cluster::start(7, 1, FAST_TESTIMONY);
    let replay = |first_hour: usize, values: &[u8]| {
        let rows = (values.iter().zip(first_hour..))
            .map(|(value, hour)| format!("2026-07-06 {hour:02}:00,{value}\n"));
        let text = "time,stage\n".to_owned() + &String::from_iter(rows);
        std::fs::write(cluster.get_path("values.csv"), text).unwrap();
        let arguments = "replay values.csv --sensor sensor-0 --column stage --timeout 120s";
        (cluster
            .run_command(&Vec::from_iter(arguments.split(' ')))
            .status)
            .success()
    };
    assert!(replay(0, &[1, 5, 5]));
    assert!(!replay(1, &[5, 5, 7]) && !replay(2, &[5]));
    assert!(replay(3, &[5, 5, 7]));
}

#[test]
fn script_cannot_replay_an_overlap_after_another_variable() {
    let cluster = Cluster::create_empty();
    for (name, text) in [
        ("sensors.csv", "id,variables,units\na,stage;temp,ft;C\n"),
        (
            "first.csv",
            "stage,temp\n1.1,9.5\n1.2,NAN\n1.3,8.5\n1.4,NAN\n",
        ),
        ("overlap.csv", "stage,temp\n1.3,8.5\n1.4,NAN\n1.5,7.5\n"),
        ("next.csv", "stage,temp\n1.5,7.5\n1.6,6.5\n"),
    ] {
        std::fs::write(cluster.get_path(name), text).unwrap();
    }
    let arguments = "init --stations 7 --sensors-file sensors.csv --testimony-interval 500ms";
    cluster.run_ok(&Vec::from_iter(arguments.split(' ')));
    cluster.start_stations();
    let replay_column = |name: &str, column: &str| {
        let arguments = format!(
            "replay {name} --sensor a --column {column} --variable {column} --file-order --timeout 120s"
        );
        let output = cluster.run_command(&Vec::from_iter(arguments.split(' ')));
        match output.status.success() {
            true => Ok(()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    };
    replay_column("first.csv", "stage").unwrap();
    replay_column("first.csv", "temp").unwrap();
    let error = replay_column("overlap.csv", "stage").unwrap_err();
    assert!(
        error.contains("already has the file's first values"),
        "{error}"
    );
    replay_column("next.csv", "stage").unwrap();
}

#[test]
fn a_running_query_applies_a_declaration_within_a_page() {
    let cluster = Cluster::start(7, 1, FAST_TESTIMONY);
    let start_time = format_timestamp(get_wall_time_ms() - 60_000);
    let row_count = wait_for("3000 verified rows", || {
        cluster.run_ok(&["fleet", "--duration", "1s", "--saturate", "200"]);
        let count = list_verdicts(&cluster, "sensor-0").len();
        (count >= 3000)
            .then_some(count)
            .ok_or(format!("{count} rows"))
    });
    let mut command =
        cluster.build_command(&["query", "--sensor", "sensor-0", "--format", "jsonl"]);
    let mut query = BackgroundProcess(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut output = vec![0];
    let mut stdout = query.0.stdout.take().unwrap();
    // The query now has its first page, and blocks on the full pipe.
    stdout.read_exact(&mut output).unwrap();
    cluster.run_ok(&[
        "declare",
        "--sensor",
        "sensor-0",
        "--at",
        &start_time,
        "--reason",
        "test",
        "--yes",
    ]);
    // The promise allows 5 s.
    std::thread::sleep(Duration::from_secs(5));
    stdout.read_to_end(&mut output).unwrap();
    query.wait_for_success();
    let rows = parse_json_lines(&output);
    let indices = Vec::from_iter(rows.iter().map(|row| row["index"].as_u64().unwrap()));
    assert!(indices.is_sorted_by(|first, second| first < second) && rows.len() >= row_count);
    // The pipe holds about 200 rows, and a chunk has 128.
    let untainted_count = rows
        .iter()
        .filter(|row| row["verdict"] != "tainted")
        .count();
    assert!(
        (1..500).contains(&untainted_count),
        "{untainted_count} rows are not tainted"
    );
}
