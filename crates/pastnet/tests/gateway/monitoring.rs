//! The gateway's metrics and its assessment of the deployment.

use std::fs;

use serde_json::json;

use super::*;

/// Starts a gateway with `settings` on `gateway_host`.
fn start_gateway(gateway_host: &Cluster, settings: &str) -> common::BackgroundProcess {
    let directory = gateway_host.open_deployment().get_gateway_directory();
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("gateway.toml"), settings).unwrap();
    let gateway = gateway_host.spawn_command(&["gateway"]);
    let address = gateway_host.open_deployment().get_gateway_address();
    wait_until("the gateway listens", || {
        TcpStream::connect(address).is_ok()
    });
    gateway
}

#[test]
fn metrics_have_the_problems_of_the_machine_and_no_pass_of_a_disabled_archive() {
    let cluster = Cluster::start(7, 1, &[]);
    // A host name counts as a real host.
    let port = allocate_gateway_address(&cluster.get_path("deployment"))
        .unwrap()
        .port();
    fs::write(
        cluster.get_path("relay.csv"),
        format!("id,host\nrelay,localhost:{port}\n"),
    )
    .unwrap();
    cluster.run_ok(&["add", "--stations-file", "relay.csv", "--relay-only"]);
    let _gateway = start_gateway(&cluster, "archive = 'none'");
    let metrics = fetch_ok(&cluster, "/metrics").body;
    let is_exported = |text| metrics.contains(text);
    let texts = ["\"key_online\"", "\"anchor_missing\"", "last_archive_pass"];
    assert_eq!(texts.map(is_exported), [true, true, false], "{metrics}");
}

#[test]
fn gateway_of_one_cell_states_nothing_about_another() {
    let cluster = Cluster::start(14, 2, &[]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let cell = registry.find_sensor("sensor-0").unwrap().cell().0;
    let declare = |sensor| {
        cluster.run_ok(&[
            "declare", "--sensor", sensor, "--at", "now", "--reason", "stolen", "--yes",
        ])
    };
    declare("sensor-1");
    let gateway_host = cluster.create_second_machine();
    let _gateway = start_gateway(&gateway_host, &format!("cells = [{cell}]"));
    // Each cell attests this record, and the gateway learns of one attestation.
    cluster.run_ok(&["configure", "--max-delivery-delay", "14d"]);
    declare("sensor-0");
    wait_for_new_proofs(&gateway_host);
    let fetch_json = |path| fetch_ok(&gateway_host, &format!("/api/v1/{path}")).parse_json();
    let declarations = fetch_json("declarations");
    assert_eq!(
        list_members(declarations["items"].as_array().unwrap(), "/sensors/0"),
        ["sensor-0"]
    );
    let map = fetch_json("map");
    assert_eq!(map["sensors"]["ids"], json!(["sensor-0"]));
    assert_eq!(map["stations"]["ids"].as_array().unwrap().len(), 7);
    assert_eq!(map["unserved_cell_count"], 1);
    let problems = &fetch_json("health")["problems"];
    assert_eq!(problems["record_unpublished"], Value::Null);
}

#[test]
fn silent_sensor_list_has_the_sensors_of_a_cell_without_a_quorum() {
    let cluster = Cluster::initialize(7, 2, &[]);
    let _gateway = start_gateway(&cluster, "archive = 'none'");
    let text = fetch_ok(&cluster, "/api/v1/silent-sensors?format=csv").body;
    let states = text.lines().map(|line| {
        (
            line.split(',').next().unwrap(),
            line.rsplit(',').next().unwrap(),
        )
    });
    assert_eq!(
        Vec::from_iter(states),
        [
            ("sensor", "state"),
            ("sensor-0", "unknown"),
            ("sensor-1", "unknown")
        ]
    );
}
