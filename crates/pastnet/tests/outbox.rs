//! Queued changes of one operator's machine, while another publishes, on real processes.

mod common;

use std::fs;

use common::Cluster;
use pastnet_client::Client;
use pastnet_deployment::{ChangeBuilder, DeploymentEditor, SensorSpec, time::get_wall_time_ms};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{ReaderStore, Record, RecordBody, Registry, Sensor, SensorBatch};
use pastnet_protocol::{CellId, SensorId};

const FAST_PARAMETERS: [&str; 4] = ["--sample-period", "200ms", "--testimony-interval", "500ms"];

fn add_sensors(machine: &Cluster, names: &[&str], options: &[&str]) {
    let rows = names.iter().map(|name| format!("{name},{name},200ms\n"));
    let table = format!("id,site,sample period\n{}", String::from_iter(rows));
    fs::write(machine.get_path("new.csv"), table).unwrap();
    machine.run_ok(&[&["add", "--sensors-file", "new.csv"], options].concat());
}

fn list_queued_records(machine: &Cluster) -> Vec<Record> {
    let changes = machine.open_deployment().list_unpublished_changes();
    Vec::from_iter((changes.unwrap().into_iter()).flat_map(|change| change.records))
}

/// Returns the registry of `machine` with the stations' records.
fn fetch_registry(machine: &Cluster) -> Registry {
    machine.run_ok(&["log"]);
    machine.open_deployment().load_registry().unwrap()
}

/// Stores `records` on the members of `cell`, as gossip does after a write that reached a minority.
fn put_records(machine: &Cluster, cell: CellId, records: &[Record]) {
    let request = Request::PutRecords {
        records: records.to_vec(),
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&machine.open_deployment()).unwrap();
        for member in client.get_registry().get_members(cell).unwrap() {
            let response = client.request(member.station, &request).await.unwrap();
            assert_eq!(response, Response::Stored);
        }
    });
}

#[test]
fn minority_write_does_not_displace_an_attested_sensor() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    add_sensors(&laptop, &["spring", "well"], &["--offline"]);
    add_sensors(&office, &["weir"], &[]);
    let history = office.run_fleet("1s");
    put_records(&laptop, CellId(0), &list_queued_records(&laptop));
    assert_eq!(
        fetch_registry(&office).find_sensor("weir"),
        Some(SensorId(1))
    );
    office.assert_all_verified(&history);
    // The cell never attests the record of this sensor, because it also has the number of "weir".
    let export = ["sensor", "--id", "well", "--export", "well.state"];
    assert!(office.run_failing(&export).contains("pastnet publish"));

    laptop.run_ok(&["publish"]);
    let registry = fetch_registry(&office);
    let ids = ["weir", "well", "spring"].map(|name| registry.list_named_sensors(name));
    assert_eq!(ids, [1, 2, 3].map(|id| vec![SensorId(id)]));
    laptop.run_ok(&export);
    office.assert_all_verified(&history);
}

#[test]
fn queued_sensor_is_skipped_if_another_cell_has_its_name() {
    let office = Cluster::start(14, 2, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    add_sensors(&laptop, &["device"], &["--offline"]);
    let registry = laptop.open_deployment().load_registry().unwrap();
    let queued = registry.find_sensor("device").unwrap();
    let mut sensors = registry.list_sensors();
    let (_, old) = sensors.find(|(id, _)| id.cell() != queued.cell()).unwrap();
    office.run_ok(&["replace-sensor", "--id", &old.name, "--new-id", "device"]);
    let queued_records = list_queued_records(&laptop);
    laptop.run_ok(&["publish"]);
    let count_sensors = || fetch_registry(&office).list_named_sensors("device").len();
    assert_eq!(count_sensors(), 1);

    // A write that reached a minority can still duplicate the name.
    put_records(&laptop, queued.cell(), &queued_records);
    assert_eq!(count_sensors(), 2);
    let error = office.run_failing(&["replace-sensor", "--id=device", "--new-id=next"]);
    assert!(error.contains("several sensors have the id"), "{error}");
    fs::write(office.get_path("units.csv"), "id,units\ndevice,l/s\n").unwrap();
    let error = office.run_failing(&["add", "--sensors-file=units.csv", "--update", "--yes"]);
    assert!(error.contains("sensors at different sites"), "{error}");
    let declare = "declare --sensor device --at 2020-01-01T00:00:00Z --reason Stolen --yes";
    office.run_ok(&Vec::from_iter(declare.split(' ')));
    let registry = fetch_registry(&office);
    for sensor in registry.list_named_sensors("device") {
        assert!(registry.get_compromise_time_ms(sensor).is_some());
    }
}

#[test]
fn collision_discards_only_its_own_change() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    // An amendment of all members stays queued if they stop during its command.
    let deployment = office.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let mut stations = Vec::from_iter(registry.list_stations().cloned());
    (stations.iter_mut()).for_each(|station| station.region = "amended".to_owned());
    let (coverage, key) = (deployment.load_coverage(), deployment.load_root_key());
    let mut builder = ChangeBuilder::new(
        registry,
        coverage.unwrap(),
        key.unwrap(),
        get_wall_time_ms(),
    );
    builder.define_stations(&stations).unwrap();
    let editor = DeploymentEditor::open(&deployment).unwrap();
    editor.commit(&builder.finish()).unwrap();
    drop(editor);
    let relay = ["add", "--stations", "1", "--relay-only"];
    office.run_ok(&[&relay[..], &["--offline"]].concat());
    add_sensors(&office, &["spring"], &["--offline"]);
    // The gateway and the archive must not learn a station that may yet be discarded.
    let reader_registry = ReaderStore::load_registry(&deployment).unwrap();
    assert_eq!(reader_registry.list_stations().count(), 7);
    laptop.run_ok(&relay);
    add_sensors(&laptop, &["weir"], &[]);

    let error = office.run_failing(&["publish"]);
    assert!(error.contains(r#"stations ["station-7"]"#), "{error}");
    assert_eq!(deployment.list_local_stations().unwrap().len(), 7);
    office.run_ok(&["publish"]);
    let registry = fetch_registry(&laptop);
    assert!(registry.list_stations().take(7).eq(&stations));
    assert_eq!(registry.find_sensor("spring"), Some(SensorId(2)));
    laptop.run_ok(&["down"]);
}

#[test]
fn copy_of_the_registry_does_not_revive_a_discarded_cell() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let (laptop, restored) = (
        office.create_second_machine(),
        office.create_second_machine(),
    );
    laptop.run_ok(&["add", "--stations", "7", "--offline"]);
    let queued = list_queued_records(&laptop);
    let copy = laptop
        .create_second_machine()
        .open_deployment()
        .load_registry()
        .unwrap();
    assert_eq!(copy.list_cells(), [CellId(0)]);

    // The registry file of an earlier release had the queued records.
    restored.open_deployment().save_records(&queued).unwrap();
    office.run_ok(&["add", "--stations", "1", "--relay-only"]);
    assert!(laptop.run_failing(&["publish"]).contains("discarded"));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&restored.open_deployment()).unwrap();
        client.try_refresh_all_cells().await;
        client.restore_records(CellId(0), &[]).await.unwrap();
    });
    let registry = fetch_registry(&office);
    assert!(
        queued
            .iter()
            .all(|record| registry.get_record(&record.id()).is_none())
    );
}

#[test]
fn change_stays_queued_until_a_quorum_holds_it() {
    let office = Cluster::initialize(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    office.run_ok(&["add", "--stations", "1", "--relay-only", "--offline"]);
    office.run_failing(&["publish"]);
    assert_eq!(list_queued_records(&office).len(), 1);
    office.start_stations();
    office.run_ok(&["publish"]);
    assert_eq!(list_queued_records(&office), []);
    assert!(fetch_registry(&laptop).find_station("station-7").is_some());
}

#[test]
fn change_of_a_revoked_key_is_discarded() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    add_sensors(&laptop, &["spring"], &["--offline"]);
    office.run_ok(&[
        "key", "revoke", "--name", "operator", "--reason", "Left", "--yes",
    ]);
    let error = laptop.run_failing(&["publish"]);
    assert!(error.contains("signing key is revoked"), "{error}");
    assert_eq!(list_queued_records(&laptop), []);
    laptop.run_ok(&["publish"]);
}

#[test]
fn queued_cell_does_not_block_a_replacement() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let listeners = [(); 7].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let rows = listeners.iter().enumerate().map(|(index, listener)| {
        format!(
            "mast-{index},localhost:{}\n",
            listener.local_addr().unwrap().port()
        )
    });
    fs::write(
        office.get_path("hosts.csv"),
        format!("id,host\n{}", String::from_iter(rows)),
    )
    .unwrap();
    office.run_ok(&["add", "--stations-file", "hosts.csv", "--offline"]);
    office.run_ok(&[
        "replace-station",
        "--id",
        "station-0",
        "--reason",
        "Lightning",
        "--yes",
    ]);
    let is_cell = |record: &Record| matches!(record.get_body(), RecordBody::Cells(_));
    assert!(list_queued_records(&office).iter().any(is_cell));
}

#[test]
fn failed_renumbering_keeps_the_queued_sensors() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    add_sensors(&laptop, &["spring"], &["--offline"]);
    add_sensors(&office, &["weir"], &[]);
    // No transaction can create its directory.
    let staging_path = laptop.get_path("deployment/.staging");
    std::os::unix::fs::symlink("missing/directory", &staging_path).unwrap();
    laptop.run_failing(&["publish"]);
    fs::remove_file(staging_path).unwrap();
    laptop.run_ok(&["publish"]);
    assert_eq!(
        fetch_registry(&office).find_sensor("spring"),
        Some(SensorId(2))
    );
}

#[test]
fn queued_sensor_gets_the_present_device_list_of_its_site() {
    let office = Cluster::start(14, 2, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    let add_meters = |machine: &Cluster, rows: &str, options: &[&str]| {
        fs::write(machine.get_path("new.csv"), format!("id,site\n{rows}")).unwrap();
        machine.run_ok(&[&["add", "--sensors-file", "new.csv"], options].concat());
    };
    add_meters(&laptop, "second,canal\n", &["--offline"]);
    let registry = laptop.open_deployment().load_registry().unwrap();
    let second = registry.find_sensor("second").unwrap();
    // The other machine's meter is in the other cell, so that no number collides.
    let deployment = office.open_deployment();
    let first = SensorId::new(CellId(1 - second.cell().0), 1);
    let meter = Sensor {
        name: "first".to_owned(),
        ..registry.get_sensor(second).unwrap().clone()
    };
    let body = RecordBody::Sensors(SensorBatch::new(first, [meter]));
    let key = deployment.load_operator_key().unwrap();
    let record = key.sign_record(&registry.fingerprint(), get_wall_time_ms(), body);
    put_records(&office, first.cell(), &[record.unwrap()]);

    laptop.run_ok(&["publish"]);
    let registry = fetch_registry(&office);
    for device in [first, second] {
        assert_eq!(
            registry
                .list_device_lists(device)
                .next()
                .unwrap()
                .devices
                .len(),
            2
        );
    }
}

#[test]
fn repetition_completes_an_addition_that_another_machine_began() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let split_words = |line: &'static str| Vec::from_iter(line.split(' '));
    office.run_ok(&split_words(
        "annotate --site site-0 --variable value --from now --to 2099-01-01T00:00:00Z --exclude --reason ice --yes",
    ));
    // Each command publishes its definitions first, and is interrupted before the other records.
    let put_definitions = |records: Vec<Record>| {
        let is_definition = |record: &Record| matches!(record.get_body(), RecordBody::Sensors(_));
        let definitions = Vec::from_iter(records.into_iter().filter(is_definition));
        put_records(&office, CellId(0), &definitions);
    };
    let assert_complete = |number: u32| {
        let (registry, sensor) = (fetch_registry(&office), SensorId(number));
        assert_eq!(registry.list_series_records(sensor).len(), 1);
        let mut lists = registry.list_device_lists(sensor);
        assert!(lists.any(|site| site.devices.len() == number as usize + 1));
    };
    let deployment = office.open_deployment();
    let mut builder = ChangeBuilder::new(
        fetch_registry(&office),
        deployment.load_coverage().unwrap(),
        deployment.load_operator_key().unwrap(),
        get_wall_time_ms(),
    );
    builder.replace_sensor(SensorId(0), "new").unwrap();
    put_definitions(builder.finish().records);
    office.run_ok(&split_words("replace-sensor --id sensor-0 --new-id new"));
    let replaced = pastnet_evidence::Device::Sensor(SensorId(0));
    assert_eq!(
        fetch_registry(&office)
            .list_service_end_records(replaced)
            .len(),
        1
    );
    assert_complete(1);

    let laptop = office.create_second_machine();
    for machine in [&laptop, &office] {
        fs::write(machine.get_path("new.csv"), "id,site\nthird,site-0\n").unwrap();
    }
    laptop.run_ok(&split_words("add --sensors-file new.csv --offline"));
    put_definitions(list_queued_records(&laptop));
    office.run_ok(&split_words("add --sensors-file new.csv"));
    assert_complete(2);
}

/// Queues a second meter of `site-0`, dated `installed_at_ms`, and returns its id and its definition's record.
fn queue_meter(machine: &Cluster, installed_at_ms: u64) -> (SensorId, Record) {
    let (deployment, registry) = (machine.open_deployment(), fetch_registry(machine));
    let spec = SensorSpec {
        name: "second".to_owned(),
        audible_station_count: 3,
        ..SensorSpec::from(registry.get_sensor(SensorId(0)).unwrap())
    };
    let mut builder = ChangeBuilder::new(
        registry,
        deployment.load_coverage().unwrap(),
        deployment.load_operator_key().unwrap(),
        installed_at_ms,
    );
    let id = builder.add_sensors(&[spec]).unwrap()[0];
    let change = builder.finish();
    let editor = DeploymentEditor::open(&deployment).unwrap();
    editor.commit(&change).unwrap();
    (id, change.records[0].clone())
}

/// Publishes the outbox of `machine`, asserts that `sensor` is attested and in a device list, and
/// returns its installation time.
fn publish_meter(machine: &Cluster, sensor: SensorId) -> u64 {
    machine.run_ok(&["publish"]);
    let registry = fetch_registry(machine);
    assert_eq!(registry.list_named_sensors("second"), [sensor]);
    assert!(registry.is_sensor_confirmed(sensor));
    let list = registry.list_device_lists(SensorId(0)).next().unwrap();
    assert_eq!(list.devices, [SensorId(0), sensor]);
    registry.get_sensor(sensor).unwrap().installed_at_ms
}

#[test]
fn queued_device_joins_its_site_at_its_publication() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let start_ms = get_wall_time_ms();
    let (sensor, _) = queue_meter(&office, start_ms - 3_600_000);
    assert!(publish_meter(&office, sensor) >= start_ms);
}

#[test]
fn queued_device_gets_its_device_list_if_the_stations_hold_an_earlier_definition() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let (laptop, now_ms) = (office.create_second_machine(), get_wall_time_ms());
    let (sensor, earlier_record) = queue_meter(&laptop, now_ms - 7_200_000);
    assert_eq!(queue_meter(&office, now_ms - 3_600_000).0, sensor);
    put_records(&office, sensor.cell(), &[earlier_record]);
    assert_eq!(publish_meter(&office, sensor), now_ms - 7_200_000);
}

#[test]
fn device_that_is_queued_with_stations_keeps_its_definition() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let installed_at_ms = get_wall_time_ms() - 3_600_000;
    let (sensor, _) = queue_meter(&office, installed_at_ms);
    office.run_ok(&["add", "--stations", "1", "--relay-only", "--offline"]);
    assert_eq!(publish_meter(&office, sensor), installed_at_ms);
}
