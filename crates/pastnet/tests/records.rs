//! Ends of service, settings, offline additions and the upgrade of a registry, on real processes.

mod common;

use std::fs;
use std::process::Command;

use common::{Cluster, EXECUTABLE, parse_json_lines};
use ed25519_dalek::{Signer, SigningKey};
use pastnet_evidence::{
    Activation, Amendment, FieldValue, Record, RecordBody, SensorAmendment, encode_records,
};
use pastnet_protocol::SensorId;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

const FAST_PARAMETERS: [&str; 4] = ["--sample-period", "200ms", "--testimony-interval", "500ms"];

fn list_problems(cluster: &Cluster) -> Vec<String> {
    let output = cluster.run_command(&["status", "--json", "--timeout", "60s"]);
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    status["problems"]
        .as_object()
        .unwrap()
        .keys()
        .cloned()
        .collect()
}

/// Replaces the registry of a new deployment by one of record version 1, in which `sensor-1` has
/// replaced `sensor-0`.
fn convert_to_version_1(cluster: &Cluster) {
    let deployment = cluster.open_deployment();
    let key = SigningKey::from_bytes(&deployment.load_root_key().unwrap().to_seed());
    let registry = deployment.load_registry().unwrap();
    let convert_record = |record: &Record| {
        let body = match record.get_body() {
            RecordBody::DeliveryLimit(_)
            | RecordBody::Activation(_)
            | RecordBody::Migration(_)
            | RecordBody::Confirmation(_)
            | RecordBody::ValueSecrets(_) => {
                return None;
            }
            RecordBody::Stations(stations) => {
                let mut stations = json!(stations);
                for station in stations.as_array_mut().unwrap() {
                    station["backhaul_address"] = station["backhaul_addresses"][0].clone();
                }
                json!({ "stations": stations })
            }
            RecordBody::Cells(cells) => {
                json!({ "cells": [{ "id": 0, "stations": cells[0].stations }] })
            }
            RecordBody::Sensors(batch) => {
                let sensors = batch
                    .sensors
                    .iter()
                    .flatten()
                    .enumerate()
                    .map(|(index, sensor)| {
                        let (site, predecessor) = if index == 1 {
                            ("site-0", Some(0))
                        } else {
                            (&*sensor.site, None)
                        };
                        let point = sensor
                            .coordinates
                            .map(|point| (point.latitude, point.longitude));
                        json!([
                            sensor.name,
                            site,
                            0,
                            sensor.sample_period_ms,
                            sensor.window_length,
                            sensor.installed_at_ms,
                            point,
                            predecessor
                        ])
                    });
                let variables = [[json!({ "name": "value", "unit": "" })]];
                json!({ "sensors": { "first_sensor": 0, "variable_lists": variables, "sensors": Vec::from_iter(sensors) } })
            }
            body => json!(body),
        };
        let content =
            json!({ "version": 1, "issued_at_ms": record.get_issued_at_ms(), "body": body })
                .to_string();
        let signer = key.verifying_key().to_bytes();
        let id = Record::from_parts(signer, [0; 64], content.clone())
            .unwrap()
            .id();
        let message =
            Sha256::digest([&b"pastnet/record/v1"[..], &registry.fingerprint().0, &id].concat());
        Some(Record::from_parts(signer, key.sign(&message).to_bytes(), content).unwrap())
    };
    let bytes = encode_records(&Vec::from_iter(
        registry.list_records().filter_map(convert_record),
    ));
    fs::write(cluster.get_path("deployment/registry"), &bytes).unwrap();
    for station in deployment.list_local_stations().unwrap() {
        fs::write(station.get_keys_directory().join("registry"), &bytes).unwrap();
    }
}

#[test]
fn status_prints_the_commands_that_complete_an_upgrade() {
    let cluster = Cluster::initialize(7, 3, &FAST_PARAMETERS);
    convert_to_version_1(&cluster);
    cluster.start_stations();
    let history = cluster.run_fleet("1s");
    cluster.assert_all_verified(&history);
    let (expected_rows, _) = cluster.query_rows(&["--all"]);
    let original = cluster.open_deployment().load_registry().unwrap();
    assert_eq!(
        list_problems(&cluster),
        [
            "delivery_limit_missing",
            "record_unmigrated",
            "replaced_sensor_in_service"
        ]
    );

    let text = String::from_utf8(cluster.run_command(&["status"]).stdout).unwrap();
    let commands = Vec::from_iter(
        text.lines()
            .filter_map(|line| line.strip_prefix("  pastnet ")),
    );
    assert_eq!(commands.len(), 3, "{text}");
    for command in commands {
        let script = format!("echo yes | '{EXECUTABLE}' {command}");
        let output = Command::new("sh").args(["-c", &script]).output().unwrap();
        assert!(output.status.success(), "{command}: {output:?}");
    }
    assert_eq!(list_problems(&cluster), [""; 0]);
    assert_eq!(cluster.query_rows(&["--all"]), (expected_rows, true));
    assert!(cluster.run_ok(&["migrate"]).contains("Reissued 0 records"));
    assert!(cluster.run_ok(&["configure"]).contains("delay  7d"));

    // A summary from before the migration names the old records.
    let registry = cluster.open_deployment().load_registry().unwrap();
    assert!(registry.list_sensors().eq(original.list_sensors()));
    assert!(registry.list_stations().eq(original.list_stations()));
    let old_ids = original.list_records().map(Record::id);
    let disclosed = registry.disclose_records(old_ids, &[SensorId(1)]).unwrap();
    let text = String::from_utf8(encode_records(&disclosed)).unwrap();
    assert!(text.contains("sensor-1") && !text.contains("sensor-2") && !text.contains("station-"));
    let device_lists = registry.list_device_lists(SensorId(1));
    assert_eq!(
        Vec::from_iter(device_lists.map(|site| site.devices.len())),
        [2]
    );
}

#[test]
fn every_delivery_limit_keeps_overdue_readings_late() {
    let cluster = Cluster::start(7, 1, &[]);
    for delay in ["1d", "2d"] {
        cluster.run_ok(&["configure", "--max-delivery-delay", delay]);
        let registry = cluster.open_deployment().load_registry().unwrap();
        let (_, limit) = registry.list_delivery_limits().next_back().unwrap();
        assert!(limit.keeps_overdue, "{delay}");
    }
}

#[test]
fn retirement_is_logged_and_can_be_withdrawn() {
    let cluster = Cluster::start(8, 2, &FAST_PARAMETERS);
    let retire = |option, name| {
        cluster.run_command(&["retire", option, name, "--reason", "Removed", "--yes"])
    };
    let get_counts = || {
        let status = cluster.get_status();
        (
            status["sensor_count"].as_u64().unwrap(),
            status["stations"].as_array().unwrap().len(),
        )
    };
    let members = cluster.get_status()["cells"][0]["stations"].clone();
    let names = Vec::from_iter((0..8).map(|number| format!("station-{number}")));
    let relay = names
        .iter()
        .find(|name| !members.as_array().unwrap().contains(&json!(name)));
    let refusal = retire("--station", members[0].as_str().unwrap()).stderr;
    assert!(
        String::from_utf8(refusal)
            .unwrap()
            .contains("replace-station")
    );

    let ids = [
        retire("--sensor", "sensor-0"),
        retire("--station", relay.unwrap()),
    ]
    .map(|output| String::from_utf8(output.stdout).unwrap().trim().to_owned());
    assert_eq!(get_counts(), (1, 7));
    let repetition = retire("--sensor", "sensor-0");
    assert!(repetition.status.success() && repetition.stdout.is_empty());
    let log = parse_json_lines(
        cluster
            .run_ok(&["log", "--json", "--sensor", "sensor-0"])
            .as_bytes(),
    );
    let [entry] = &log[..] else { panic!("{log:?}") };
    assert_eq!(
        [
            &entry["id"],
            &entry["kind"],
            &entry["state"],
            &entry["reason"]
        ],
        [&*ids[0], "end_of_service", "effective", "Removed"]
    );
    for id in &ids {
        cluster.run_ok(&["withdraw", id, "--reason", "Wrong device", "--yes"]);
    }
    assert_eq!(get_counts(), (2, 8));
}

#[test]
fn offline_addition_never_takes_a_published_id() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    let add_sensor = |machine: &Cluster, name: &str, options: &[&str]| {
        fs::write(
            machine.get_path("new.csv"),
            format!("id,site,sample period\n{name},weir,200ms\n"),
        )
        .unwrap();
        machine.run_ok(&[&["add", "--sensors-file", "new.csv"], options].concat());
    };
    add_sensor(&laptop, "first", &[]);
    laptop.run_ok(&[
        "sensor",
        "--id",
        "first",
        "--duration",
        "1s",
        "--history",
        "history.jsonl",
    ]);
    let history = laptop.read_history();
    laptop.assert_all_verified(&history);

    add_sensor(&office, "second", &["--offline"]);
    let export = ["sensor", "--id", "second", "--export", "second.state"];
    assert!(office.run_failing(&export).contains("pastnet publish"));
    office.assert_all_verified(&history);
    office.run_ok(&["publish"]);
    office.assert_all_verified(&history);
    laptop.assert_all_verified(&history);
    office.run_ok(&export);
    let registry = office.open_deployment().load_registry().unwrap();
    let ids = ["first", "second"].map(|name| registry.find_sensor(name).unwrap());
    assert_eq!(ids, [SensorId(1), SensorId(2)]);
    assert_eq!(
        registry.list_device_lists(ids[0]).next().unwrap().devices,
        ids
    );

    let station = ["add", "--stations", "1", "--relay-only"];
    laptop.run_ok(&[&station[..], &["--offline"]].concat());
    office.run_ok(&station);
    assert!(laptop.run_failing(&["publish"]).contains("discarded"));
    laptop.run_ok(&["log"]);
    let [expected, actual] =
        [&office, &laptop].map(|machine| machine.open_deployment().load_registry().unwrap());
    assert!(actual.list_stations().eq(expected.list_stations()));
    let keys = laptop.get_path("deployment/retired/station-7/keys");
    assert_eq!(fs::read_dir(keys).unwrap().count(), 0);
}

#[test]
fn real_hosts_need_offline_keys_and_an_anchor() {
    let cluster = Cluster::initialize(7, 1, &[]);
    let deployment = cluster.open_deployment();
    let list_causes = |registry| {
        let mut health = pastnet_health::assess_health(registry, &Default::default(), 0);
        health.assess_machine(&deployment, registry);
        let problems = json!(health.problems);
        (
            problems["key_online"].clone(),
            problems["anchor_missing"].is_array(),
        )
    };
    let local = deployment.load_registry().unwrap();
    assert_eq!(list_causes(&local), (Value::Null, false));

    let mut spec = pastnet_deployment::DeploymentSpec::generate(7, 1);
    let host = "192.0.2.1:7400".parse().unwrap();
    spec.stations[0].addresses = Some(pastnet_deployment::import::derive_addresses(host));
    let remote = pastnet_deployment::provision(&spec, &mut rand::rng(), 0)
        .unwrap()
        .registry;
    assert_eq!(list_causes(&remote), (json!(["root", "authority"]), true));
    for name in ["root", "authority"] {
        fs::rename(
            deployment.get_directory().join(name),
            cluster.get_path(name),
        )
        .unwrap();
    }
    fs::create_dir_all(deployment.get_gateway_directory()).unwrap();
    fs::write(
        deployment.get_gateway_directory().join("progress.json"),
        r#"{"last_anchor_ms":1}"#,
    )
    .unwrap();
    assert_eq!(list_causes(&remote), (Value::Null, false));
}

#[test]
fn operator_key_cannot_date_an_amendment_in_the_past() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let history = cluster.run_fleet("1s");
    cluster.assert_all_verified(&history);
    let (expected_rows, _) = cluster.query_rows(&["--all"]);
    let deployment = cluster.open_deployment();
    let sign_record = |body| {
        let key = deployment.load_operator_key().unwrap();
        key.sign_record(&deployment.get_root_fingerprint(), 0, body)
            .unwrap()
    };
    let amendment = sign_record(RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor: SensorId(0),
            changes: vec![FieldValue::Unit(0, "cfs".to_owned())],
        }],
        corrected_from_ms: None,
        reason: "relabelled".to_owned(),
    }));
    let activation = sign_record(RecordBody::Activation(Activation {
        record: amendment.id(),
        scope: amendment.scope(),
        at_ms: 1,
    }));
    let path = cluster.get_path("deployment/registry");
    let bytes = [
        fs::read(&path).unwrap(),
        encode_records([&amendment, &activation]),
    ];
    fs::write(path, bytes.concat()).unwrap();
    assert_eq!(cluster.query_rows(&["--all"]).0, expected_rows);

    // Once published, it applies from the time that the cell attests.
    cluster.run_ok(&["publish"]);
    assert_eq!(cluster.query_rows(&["--all"]).0, expected_rows);
    cluster.run_fleet("1s");
    let (rows, _) = cluster.query_rows(&["--all"]);
    let (earlier, later) = rows.split_at(expected_rows.len());
    assert_eq!(earlier, expected_rows);
    assert!(!later.is_empty() && later.iter().all(|row| row["unit"] == "cfs"));
}
