//! Additions, sensor replacement and operator keys on real processes.

mod common;

use std::fs;

use common::Cluster;

const FAST_PARAMETERS: [&str; 4] = ["--sample-period", "200ms", "--testimony-interval", "500ms"];

#[test]
fn added_cell_and_sensors_deliver_verified_readings() {
    let cluster = Cluster::start(7, 4, &FAST_PARAMETERS);
    let registry_path = cluster.get_path("deployment/registry");
    let first_registry = fs::read(&registry_path).unwrap();
    cluster.run_ok(&[
        "add",
        "--stations",
        "8",
        "--sensors",
        "12",
        "--sample-period",
        "200ms",
    ]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let cells = registry.list_cells();
    assert_eq!(
        cells
            .iter()
            .map(|cell| registry.get_sensor_count(*cell))
            .collect::<Vec<_>>(),
        [8, 8]
    );
    let history = cluster.run_fleet("2s");
    assert!(history.taken.contains_key(&("sensor-15".to_owned(), 0)));
    cluster.assert_all_verified(&history);

    // A reader whose registry lacks the new cell must still return that cell's readings.
    fs::write(registry_path, first_registry).unwrap();
    cluster.assert_all_verified(&history);
}

#[test]
fn replaced_sensor_continues_its_site_and_its_late_readings_land() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.run_fleet("1s");
    // The old device buffers these readings, and transmits them after its replacement.
    let taken_count = cluster.read_history().taken.len();
    let fleet =
        cluster.spawn_command(&["fleet", "--blocks-per-frame=255", "--history=history.jsonl"]);
    common::wait_until("a buffered reading", || {
        cluster.read_history().taken.len() > taken_count
    });
    drop(fleet);
    let history = cluster.read_history();
    assert!(history.acked.len() < history.taken.len());
    let replacement = [
        "replace-sensor",
        "--id",
        "sensor-0",
        "--new-id",
        "successor",
    ];
    cluster.run_ok(&replacement);
    cluster.run_ok(&replacement);
    assert!(
        cluster
            .run_failing(&["replace-sensor", "--id", "sensor-0", "--new-id", "other"])
            .contains("already replaced")
    );
    cluster.run_ok(&["sensor", "--id", "sensor-0", "--duration", "1s"]);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    let (rows, _) = cluster.query_rows(&["--site", "site-0"]);
    assert_eq!(
        (&rows[0]["sensor"], &rows[rows.len() - 1]["sensor"]),
        (&"sensor-0".into(), &"successor".into())
    );
}

#[test]
fn daily_work_needs_no_root_key_and_revocation_voids_later_records() {
    let cluster = Cluster::start(7, 2, &FAST_PARAMETERS);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    cluster.run_ok(&[
        "key",
        "issue",
        "--role",
        "operator",
        "--name",
        "field",
        "--output",
        "field.key",
    ]);
    for name in ["root", "authority"] {
        fs::rename(
            cluster.get_path("deployment").join(name),
            cluster.get_path(name),
        )
        .unwrap();
    }
    let run_as_field = |arguments: &[&str]| {
        cluster
            .build_command(arguments)
            .env("PASTNET_OPERATOR_KEY", "field.key")
            .output()
            .unwrap()
            .status
            .success()
    };
    let declare_sensor = |name| {
        run_as_field(&[
            "declare",
            "--sensor",
            name,
            "--at",
            "2020-01-01T00:00:00Z",
            "--reason",
            "test",
            "--yes",
        ])
    };
    let get_verdict = |name| {
        cluster.query_rows(&["--sensor", name]).0[0]["verdict"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    assert!(run_as_field(&["add", "--sensors", "1"]));
    assert!(declare_sensor("sensor-0"));
    let theft_time = jiff::Timestamp::now().to_string();
    assert!(declare_sensor("sensor-1"));
    assert_eq!(
        [get_verdict("sensor-0"), get_verdict("sensor-1")],
        ["tainted", "tainted"]
    );

    let revocation = [
        "key",
        "revoke",
        "--name",
        "field",
        "--reason",
        "stolen",
        "--void-from",
        &theft_time,
        "--yes",
    ];
    assert!(
        cluster
            .run_failing(&revocation)
            .contains("PASTNET_ROOT_KEY")
    );
    assert!(
        cluster
            .build_command(&revocation)
            .env("PASTNET_ROOT_KEY", "root/root.key")
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(
        [get_verdict("sensor-0"), get_verdict("sensor-1")],
        ["tainted", "verified"]
    );
    assert!(!declare_sensor("sensor-1"));

    // A second revocation voids a record by id, whatever its date, and revives none.
    let registry = cluster.open_deployment().load_registry().unwrap();
    let id = hex::encode(
        registry.list_sensor_declarations(registry.find_sensor("sensor-0").unwrap())[0].id(),
    );
    let mut command = cluster.build_command(&[
        "key",
        "revoke",
        "--name",
        "field",
        "--reason",
        "backdated",
        "--void",
        &id[..8],
        "--yes",
    ]);
    assert!(
        command
            .env("PASTNET_ROOT_KEY", "root/root.key")
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(
        [get_verdict("sensor-0"), get_verdict("sensor-1")],
        ["verified", "verified"]
    );
    assert!(
        cluster
            .run_ok(&["key", "list"])
            .lines()
            .any(|line| line.starts_with("field") && line.contains("revoked"))
    );
}

#[test]
fn exported_station_runs_from_its_bundle_at_a_new_address() {
    let cluster = Cluster::start(7, 3, &FAST_PARAMETERS);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let ip = registry.list_stations().next().unwrap().radio_address.ip();
    let export = ["export-station", "--id", "station-0", "--output", "bundle"];
    assert!(cluster.run_failing(&export).contains("is running"));
    // Provisioning uses ports from 10,000 on, and the ephemeral ranges are higher still.
    let is_free = |port| std::net::TcpListener::bind((ip, port)).is_ok();
    let port = (9_000..9_999)
        .find(|port| is_free(*port) && is_free(port + 1))
        .unwrap();
    let host = format!("{ip}:{port}");
    cluster.run_ok(&["move-station", "--id", "station-0", "--host", &host]);
    cluster.run_ok(&["down", "--station", "station-0"]);
    cluster.run_ok(&export);
    let _station = cluster.spawn_command(&["station", "--directory", "bundle"]);
    // Without two other members, every ack and every verdict needs the moved station.
    cluster.kill_station("station-1");
    cluster.kill_station("station-2");
    cluster.assert_all_verified(&cluster.run_fleet("2s"));
}

#[test]
fn metrics_address_cannot_take_an_earlier_backhaul_port() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let station = registry.get_station(registry.find_station("station-0").unwrap());
    let (address, metrics) = station
        .map(|it| (it.radio_address, it.metrics_address.to_string()))
        .unwrap();
    let host = format!("{}:{}", address.ip(), address.port() - 1);
    let table = format!("id,host\nstation-0,{host}\n");
    std::fs::write(cluster.get_path("hosts.csv"), table).unwrap();
    let update = ["add", "--update", "--yes", "--stations-file", "hosts.csv"];
    let arguments = ["move-station", "--id", "station-0", "--host", &host];
    for arguments in [update, arguments] {
        let error = cluster.run_failing(&arguments);
        assert!(error.contains("earlier backhaul port"), "{error}");
    }
    cluster.run_ok(&[&arguments[..], &["--metrics-address", &metrics]].concat());
}
