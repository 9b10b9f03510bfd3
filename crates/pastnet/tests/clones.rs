//! A cell declares a cloned or opened sensor by itself, on real processes.

mod common;

use std::fs;
use std::net::UdpSocket;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use common::{Cluster, EXECUTABLE, parse_json_lines, wait_for};
use pastnet_protocol::{Decimal, FrameMode, LinkKey, MAX_FRAME_BYTES};
use pastnet_sensor::{Sensor, SensorConfig};
use pastnet_sim::forgery::{OwnedBlock, OwnedReading, encode_frames};
use serde_json::Value;

const PARAMETERS: [&str; 6] = [
    "--sample-period",
    "200ms",
    "--testimony-interval",
    "500ms",
    "--seal-interval",
    "2s",
];

fn copy_directory(source: &Path, destination: &Path) {
    drop(fs::remove_dir_all(destination));
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([source, destination])
            .status()
            .unwrap()
            .success()
    );
}

/// Runs `sensor-0` twice from the same state.
fn fork_sensor(cluster: &Cluster) {
    let (state, copy) = (
        cluster.get_path("deployment/sensors"),
        cluster.get_path("copy"),
    );
    let run_sensor = ["sensor", "--id", "sensor-0", "--duration", "3s"];
    copy_directory(&state, &copy);
    cluster.run_ok(&run_sensor);
    copy_directory(&copy, &state);
    cluster.run_ok(&run_sensor);
}

/// Waits for the cell's declaration of `sensor-0`, and returns its entry in the log.
fn wait_for_declaration(cluster: &Cluster) -> Value {
    wait_for("the cell's declaration", || {
        let log = cluster.run_ok(&["log", "--json", "--sensor", "sensor-0"]);
        let mut entries = parse_json_lines(log.as_bytes()).into_iter();
        entries
            .find(|entry| entry["signer"] == "cell" && entry["state"] == "effective")
            .ok_or(log)
    })
}

#[test]
fn fork_is_declared_until_an_operator_withdraws_it() {
    let cluster = Cluster::start(7, 2, &PARAMETERS);
    let history = cluster.run_fleet("1s");
    cluster.assert_all_verified(&history);
    fork_sensor(&cluster);
    let declaration = wait_for_declaration(&cluster);
    assert!(declaration["findings"].as_array().unwrap().len() >= 3);
    cluster.assert_all_verified(&history);
    let at = declaration["at"].as_str().unwrap();
    let rows = wait_for("a reading after the declared time", || {
        cluster.run_ok(&["sensor", "--id", "sensor-0", "--duration", "1s"]);
        let (rows, _) = cluster.query_rows(&["--sensor", "sensor-0", "--from", at]);
        Some(rows)
            .filter(|rows| !rows.is_empty())
            .ok_or(String::new())
    });
    assert!(
        rows.iter().all(|row| row["verdict"] == "tainted"),
        "{rows:?}"
    );

    let status = cluster.get_status();
    assert_eq!(
        status["problems"]["sensor_declared_by_cell"],
        serde_json::json!(["sensor-0"])
    );
    assert_eq!(
        cluster.fetch_report("station-0").status.slots[0].unreviewed_sensors,
        1
    );
    cluster.run_ok(&["exhibit", "--sensor", "sensor-0", "--output", "exhibit"]);
    cluster.run_ok(&[
        "verify",
        "exhibit",
        "--root",
        status["root_fingerprint"].as_str().unwrap(),
    ]);

    cluster.run_ok(&[
        "withdraw",
        declaration["id"].as_str().unwrap(),
        "--reason",
        "Restored a backup",
        "--yes",
    ]);
    assert_eq!(
        cluster.get_status()["problems"].get("sensor_declared_by_cell"),
        None
    );
    // The restored state passes the indices of the first run, and then continues alone.
    cluster.run_ok(&["sensor", "--id", "sensor-0", "--duration", "4s"]);
    wait_for("a verified reading after the withdrawal", || {
        let (rows, _) = cluster.query_rows(&[
            "--sensor",
            "sensor-0",
            "--from",
            at,
            "--verdict",
            "verified",
        ]);
        rows.first().cloned().ok_or(String::new())
    });

    fork_sensor(&cluster);
    assert!(wait_for_declaration(&cluster)["at"].as_str() > Some(at));
    let remedy = cluster.get_status()["remedies"]["sensor_declared_by_cell"]
        .as_str()
        .unwrap()
        .to_owned();
    let script = format!(
        "echo yes | '{EXECUTABLE}' {}",
        remedy.strip_prefix("pastnet ").unwrap()
    );
    assert!(
        Command::new("sh")
            .args(["-c", &script])
            .output()
            .unwrap()
            .status
            .success()
    );
    assert_eq!(
        cluster.get_status()["problems"].get("sensor_declared_by_cell"),
        None
    );
    cluster.assert_all_verified(&history);
}

#[test]
fn declaration_outlasts_the_replacement_of_its_endorsers() {
    let cluster = Cluster::start(7, 1, &PARAMETERS);
    cluster.run_fleet("1s");
    fork_sensor(&cluster);
    let declaration = wait_for_declaration(&cluster);
    // The two remaining stations are too few for any copy of the record.
    for number in 0..5 {
        cluster.run_ok(&["sensor", "--id", "sensor-0", "--duration", "1s"]);
        let id = format!("--id=station-{number}");
        cluster.run_ok(&[
            "replace-station",
            &id,
            "--no-wait",
            "--reason=test",
            "--yes",
        ]);
    }
    assert_eq!(wait_for_declaration(&cluster)["id"], declaration["id"]);
    let at = declaration["at"].as_str().unwrap();
    let (rows, _) = cluster.query_rows(&["--sensor", "sensor-0", "--from", at]);
    assert!(!rows.is_empty() && rows.iter().all(|row| row["verdict"] == "tainted"));
}

#[test]
fn opened_sensor_is_declared_and_its_last_readings_verify() {
    let cluster = Cluster::start(7, 1, &PARAMETERS);
    let relays = cluster.run_ok(&["sensor", "--id", "sensor-0", "--export", "state"]);
    let mut sensor = Sensor::load_state(&fs::read(cluster.get_path("state")).unwrap()).unwrap();
    let config = SensorConfig {
        has_tamper_input: true,
        ..*sensor.config()
    };
    sensor.reconfigure(config).unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket
        .set_read_timeout(Some(Duration::from_millis(20)))
        .unwrap();
    let (start, mut buffer) = (Instant::now(), [0; MAX_FRAME_BYTES]);
    let get_now = || start.elapsed().as_millis() as u64;
    let mut run_until = |sensor: &mut Sensor, is_done: fn(&Sensor) -> bool| {
        while !is_done(sensor) {
            assert!(get_now() < 120_000, "the sensor got no ack");
            sensor.handle_timeout(get_now());
            sensor.skip_persist();
            while let Some(transmission) = sensor.poll_transmit(get_now(), &mut buffer) {
                for relay in relays.lines() {
                    socket
                        .send_to(&buffer[..transmission.length], relay)
                        .unwrap();
                }
            }
            if let Ok(length) = socket.recv(&mut buffer) {
                sensor.handle_datagram(get_now(), &buffer[..length], |_| {});
            }
        }
    };
    run_until(&mut sensor, |sensor| sensor.get_wall_ms(0).is_some());
    for mantissa in 1..=3 {
        (sensor.take_reading(get_now(), &[Some(Decimal::new(mantissa, 0))])).unwrap();
    }
    sensor.report_tamper(get_now(), 1).unwrap();
    run_until(&mut sensor, Sensor::is_drained);

    assert_eq!(wait_for_declaration(&cluster)["cause"], "tamper");
    wait_for("the verdicts of the three readings and the event", || {
        let (rows, _) = cluster.query_rows(&["--sensor", "sensor-0", "--verdict", "verified"]);
        (rows.len() == 4).then_some(()).ok_or(format!("{rows:?}"))
    });
    cluster.run_ok(&["exhibit", "--sensor", "sensor-0", "--output", "exhibit"]);
    let status = cluster.get_status();
    cluster.run_ok(&[
        "verify",
        "exhibit",
        "--root",
        status["root_fingerprint"].as_str().unwrap(),
    ]);
}

#[test]
fn short_clone_behind_sealed_readings_is_declared() {
    let cluster = Cluster::start(7, 1, &PARAMETERS);
    let (state, copy) = (
        cluster.get_path("deployment/sensors"),
        cluster.get_path("copy"),
    );
    cluster.run_fleet("1s");
    copy_directory(&state, &copy);
    let history = cluster.run_fleet("5s");
    cluster.assert_all_verified(&history);
    let last_index = history.taken.keys().map(|(_, index)| *index).max().unwrap();
    common::wait_until("the seal of the original's readings", || {
        let slot = &cluster.fetch_report("station-0").status.slots[0];
        slot.sealed_readings > last_index
    });
    copy_directory(&copy, &state);
    cluster.run_ok(&["sensor", "--id", "sensor-0", "--duration", "2s"]);
    wait_for_declaration(&cluster);
}

#[test]
fn invalid_blocks_and_bursts_are_reported_without_a_declaration() {
    let cluster = Cluster::start(7, 2, &["--testimony-interval", "500ms"]);
    fs::write(
        cluster.get_path("values.csv"),
        "value\n".to_owned() + &"1.5\n".repeat(40),
    )
    .unwrap();
    cluster.run_ok(&[
        "replay",
        "values.csv",
        "--sensor",
        "sensor-1",
        "--column",
        "value",
    ]);

    // Whoever has only the link key can send blocks, but cannot make their witnesses.
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let sensor = registry.find_sensor("sensor-1").unwrap();
    let state = deployment
        .load_issuer()
        .unwrap()
        .issue_state(&registry, sensor, 0)
        .unwrap();
    let reading = OwnedReading::forge(38, pastnet_deployment::time::get_wall_time_ms(), 0);
    let layout = state.config().layout();
    let witnesses = vec![7; layout.get_due_slots(38).len() * usize::from(layout.witness_length)];
    // An origin may supply one block for an index, and one of these can have supplied the genuine one.
    let blocks = [OwnedBlock { reading, witnesses }];
    let frames = [3, 4].map(|origin| {
        let link_key = LinkKey(state.get_slot_keys(origin).link_key);
        encode_frames(sensor, 0, origin, &link_key, FrameMode::Unicast, &blocks).remove(0)
    });
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let problems = wait_for("both reports", || {
        for frame in &frames {
            socket
                .send_to(
                    frame,
                    registry.list_stations().next().unwrap().radio_address,
                )
                .unwrap();
        }
        let status = cluster.get_status();
        let is_reported = status["off_schedule_sensors"] == serde_json::json!(["sensor-1"])
            && status["problems"]["blocks_without_witnesses"].is_array();
        is_reported
            .then(|| status["problems"].clone())
            .ok_or(status.to_string())
    });
    let expected = [3, 4].map(|number| {
        Value::from(format!(
            "station station-{number} or the keys of sensor sensor-1"
        ))
    });
    let sources = problems["blocks_without_witnesses"].as_array().unwrap();
    assert!(
        sources.iter().all(|source| expected.contains(source)),
        "{sources:?}"
    );
    assert_eq!(problems.get("sensor_declared_by_cell"), None);
}
