//! `key revoke` against the records that a stolen operator key can sign.

mod common;

use std::net::{SocketAddr, TcpListener, UdpSocket};

use common::Cluster;
use pastnet_client::{Client, ClientError};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{ChangeBuilder, DeploymentEditor, derive_public_key, read_key_file};
use pastnet_evidence::{
    AddressChange, Declaration, NamedKey, RecordBody, RecordKey, StationAddresses, Subject,
};
use pastnet_protocol::{CellId, SensorId};

/// Publishes `bodies` under the key in the file `key_path`, without the checks of any command.
fn publish_bodies(
    cluster: &Cluster,
    key_path: &str,
    bodies: impl IntoIterator<Item = (u64, RecordBody)>,
) -> Result<(), ClientError> {
    let deployment = cluster.open_deployment();
    let signing_key = RecordKey::from_seed(&read_key_file(&cluster.get_path(key_path)).unwrap());
    let fingerprint = deployment.load_registry().unwrap().fingerprint();
    let records = bodies.into_iter().map(|(issued_at_ms, body)| {
        (signing_key.sign_record(&fingerprint, issued_at_ms, body)).unwrap()
    });
    let client = Client::open(&deployment).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(client.write_records(records.collect()))
}

/// Publishes reader certificates under the deployment's operator key.
fn certify_readers(cluster: &Cluster, keys: &[(&str, [u8; 32])]) {
    let create_body = |&(name, key): &(&str, [u8; 32])| {
        let name = name.to_owned();
        (1, RecordBody::Reader(NamedKey { name, key }))
    };
    let key_path = "deployment/operator/operator.key";
    publish_bodies(cluster, key_path, keys.iter().map(create_body)).unwrap();
}

fn issue_key(cluster: &Cluster, role: &str, name: &str) -> [u8; 32] {
    cluster.run_ok(&[
        "key", "issue", "--role", role, "--name", name, "--output", name,
    ]);
    derive_public_key(&read_key_file(&cluster.get_path(name)).unwrap())
}

fn list_arguments<'a>(name: &'a str, options: &[&'a str]) -> Vec<&'a str> {
    let arguments = ["key", "revoke", "--reason", "test", "--yes", "--name", name];
    [&arguments, options].concat()
}

#[test]
fn revoking_a_reader_reaches_no_station_and_no_other_holder() {
    let cluster = Cluster::start(7, 1, &[]);
    let operator_key = issue_key(&cluster, "operator", "office");
    let registry = cluster.open_deployment().load_registry().unwrap();
    let station_key = registry.list_stations().next().unwrap().transport_key;
    certify_readers(&cluster, &[("one", station_key), ("two", operator_key)]);
    for (name, expected) in [
        ("one", "station \"station-0\""),
        (&hex::encode(station_key), "station \"station-0\""),
        ("two", "\"office\""),
    ] {
        let error = cluster.run_failing(&list_arguments(name, &[]));
        assert!(error.contains(expected), "{error}");
    }
    assert!(!cluster.run_ok(&["key", "list"]).contains("revoked"));
}

#[test]
fn no_name_keeps_a_key_from_being_revoked_by_its_public_key() {
    let cluster = Cluster::start(7, 1, &[]);
    let public_key = hex::encode(issue_key(&cluster, "operator", "stolen"));
    certify_readers(&cluster, &[("stolen", [1; 32]), (&public_key, [2; 32])]);
    cluster.run_ok(&list_arguments(&public_key, &[]));
    let listing = cluster.run_ok(&["key", "list"]);
    let revoked = Vec::from_iter(listing.lines().filter(|line| line.contains("revoked")));
    assert!(
        matches!(revoked[..], [line] if line.ends_with(&public_key)),
        "{listing}"
    );
}

#[test]
fn revocation_that_voids_the_certificate_of_the_own_reader_key_is_refused() {
    let cluster = Cluster::start(7, 1, &[]);
    issue_key(&cluster, "reader", "second");
    let reader_path = cluster.get_path("deployment/reader.key");
    std::fs::copy(cluster.get_path("second"), &reader_path).unwrap();
    let arguments = list_arguments("operator", &["--void-from", "2020-01-01T00:00:00Z"]);
    let error = cluster.run_failing(&arguments);
    assert!(error.contains("install it as reader.key"), "{error}");

    // The remedy that the message names.
    issue_key(&cluster, "operator", "office");
    let mut command = cluster.build_command(&[
        "key", "issue", "--role", "reader", "--name", "third", "--output", "third",
    ]);
    let status = command.env("PASTNET_OPERATOR_KEY", "office").status();
    assert!(status.unwrap().success());
    std::fs::copy(cluster.get_path("third"), &reader_path).unwrap();
    cluster.run_ok(&arguments);
    cluster.run_ok(&["query", "--all"]);
}

#[test]
fn stations_that_a_stolen_key_has_moved_restart_and_store_its_revocation() {
    let cluster = Cluster::start(7, 1, &["--sample-period", "500ms"]);
    issue_key(&cluster, "operator", "stolen");
    let registry = cluster.open_deployment().load_registry().unwrap();
    let ip = registry.list_stations().next().unwrap().radio_address.ip();
    // No station can bind these, and no handshake completes there.
    let listener = TcpListener::bind((ip, 0)).unwrap();
    let socket = UdpSocket::bind((ip, 0)).unwrap();
    let occupied_address: SocketAddr = listener.local_addr().unwrap();
    let changes = registry.list_stations().map(|station| {
        let addresses = StationAddresses {
            radio: socket.local_addr().unwrap(),
            backhaul: match station.id.0 % 3 {
                0 => vec![occupied_address.to_string()],
                1 => Vec::new(),
                _ => vec![station.metrics_address.to_string()],
            },
            metrics: occupied_address,
        };
        let change = AddressChange {
            station: station.id,
            addresses: Some(addresses),
        };
        (u64::MAX, RecordBody::AddressChange(change))
    });
    publish_bodies(&cluster, "stolen", changes).unwrap();
    cluster.run_ok(&["down"]);
    let _stations = Vec::from_iter(registry.list_stations().map(|station| {
        let directory = format!("deployment/stations/{}", station.name);
        cluster.spawn_command(&["station", "--directory", &directory])
    }));
    let arguments = list_arguments("stolen", &["--void-from", "2020-01-01T00:00:00Z"]);
    common::wait_until("the restarted stations answer", || {
        cluster.run_command(&["log"]).status.success()
    });
    cluster.run_ok(&arguments);
    cluster.assert_all_verified(&cluster.run_fleet("2s"));
}

#[test]
fn key_is_revoked_in_the_other_cells_while_one_has_no_quorum() {
    let cluster = Cluster::start(14, 4, &[]);
    issue_key(&cluster, "operator", "stolen");
    let thief = cluster.create_second_machine();
    std::fs::copy(cluster.get_path("stolen"), thief.get_path("stolen")).unwrap();
    let declare_sensor = |cell, at_ms| {
        let body = RecordBody::Declaration(Declaration {
            subject: Subject::Sensors(vec![SensorId::new(CellId(cell), 0)]),
            at_ms,
            reason: "test".to_owned(),
        });
        publish_bodies(&thief, "stolen", [(1, body)])
    };
    declare_sensor(1, 5).unwrap();
    let registry = cluster.open_deployment().load_registry().unwrap();
    for member in registry.get_members(CellId(1)).unwrap() {
        cluster.kill_station(&registry.get_station(member.station).unwrap().name);
    }
    let arguments = list_arguments("stolen", &[]);
    let error = cluster.run_failing(&arguments);
    assert!(error.contains("revoked in every cell but 1"), "{error}");
    assert!(declare_sensor(0, 4).is_err());

    cluster.start_stations();
    cluster.run_ok(&["publish"]);
    assert!(cluster.run_ok(&["key", "list"]).contains("partial"));
    assert!(declare_sensor(1, 4).is_err());
    cluster.run_ok(&arguments);
    assert!(!cluster.run_ok(&["key", "list"]).contains("partial"));
    let registry = cluster.open_deployment().load_registry().unwrap();
    let times_ms =
        [0, 1].map(|cell| registry.get_compromise_time_ms(SensorId::new(CellId(cell), 0)));
    assert_eq!(times_ms, [None, Some(5)]);
}

fn write_site_table(cluster: &Cluster, sensor: &str) {
    let text = format!("id,site,variables,units\n{sensor},weir,discharge,m3/s\n");
    std::fs::write(cluster.get_path("sensors.csv"), text).unwrap();
}

#[test]
fn site_has_exhibits_after_a_listed_device_is_voided() {
    let cluster = Cluster::start(7, 1, &[]);
    issue_key(&cluster, "operator", "stolen");
    let addition = ["add", "--sensors-file", "sensors.csv"];
    write_site_table(&cluster, "bogus");
    let mut command = cluster.build_command(&addition);
    let status = command.env("PASTNET_OPERATOR_KEY", "stolen").status();
    assert!(status.unwrap().success());
    write_site_table(&cluster, "genuine");
    cluster.run_ok(&addition);
    cluster.run_ok(&list_arguments(
        "stolen",
        &["--void-from", "2020-01-01T00:00:00Z"],
    ));
    cluster.run_ok(&["exhibit", "--site", "weir", "--output", "exhibit"]);
}

#[test]
fn interrupted_revocation_voids_no_later_declaration() {
    let office = Cluster::start(7, 1, &[]);
    let laptop = office.create_second_machine();
    let deployment = office.open_deployment();
    let mut builder = ChangeBuilder::new(
        deployment.load_registry().unwrap(),
        deployment.load_coverage().unwrap(),
        deployment.load_root_key().unwrap(),
        get_wall_time_ms(),
    );
    let key = deployment.load_operator_key().unwrap().get_public_key();
    builder.revoke_key(key, |_| true, "test").unwrap();
    (DeploymentEditor::open(&deployment).unwrap())
        .commit_prepared(&builder.finish(), |_| Ok(()))
        .unwrap();
    laptop.run_ok(&[
        "declare", "--sensor", "sensor-0", "--at", "now", "--reason", "test", "--yes",
    ]);

    let error = office.run_failing(&["publish"]);
    assert!(error.contains("repeat `pastnet key revoke`"), "{error}");
    office.run_ok(&list_arguments("operator", &[]));
    let registry = deployment.load_registry().unwrap();
    assert!(registry.is_key_revoked(&key));
    let sensor = registry.find_sensor("sensor-0").unwrap();
    assert!(registry.get_compromise_time_ms(sensor).is_some());
}

#[test]
fn records_tell_the_recipient_that_a_device_of_its_exhibit_is_void() {
    let cluster = Cluster::start(7, 1, &[]);
    issue_key(&cluster, "operator", "stolen");
    let table = "id,site,variables,units\nbogus,weir,stage,m\n";
    std::fs::write(cluster.get_path("bogus.csv"), table).unwrap();
    let mut addition = cluster.build_command(&["add", "--sensors-file", "bogus.csv"]);
    let output = addition.env("PASTNET_OPERATOR_KEY", "stolen").output();
    assert!(output.unwrap().status.success());
    cluster.run_ok(&["exhibit", "--site", "weir", "--output", "exhibit"]);
    cluster.run_ok(&list_arguments(
        "stolen",
        &["--void-from", "2020-01-01T00:00:00Z"],
    ));
    cluster.run_ok(&["records", "exhibit", "--output", "records.json"]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let root = registry.fingerprint().to_string();
    let output = cluster.run_command(&[
        "verify",
        "exhibit",
        "--root",
        &root,
        "--records",
        "records.json",
    ]);
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}
