//! Queued changes of one operator's machine, while another publishes, on real processes.

mod common;

use std::fs;

use common::Cluster;
use pastnet_client::Client;
use pastnet_deployment::{
    ChangeBuilder, DeploymentEditor, list_defined_sensors, time::get_wall_time_ms,
};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{
    DeliveryLimit, ReaderStore, Record, RecordBody, Registry, Revocation, Sensor, SensorBatch,
    encode_records,
};
use pastnet_protocol::{CellId, SensorId};

const FAST_PARAMETERS: [&str; 4] = ["--sample-period", "200ms", "--testimony-interval", "500ms"];

fn split_words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn add_sensors(machine: &Cluster, names: &[&str], options: &[&str]) {
    let rows = names.iter().map(|name| format!("{name},{name},200ms\n"));
    let table = format!("id,site,sample period\n{}", String::from_iter(rows));
    fs::write(machine.get_path("new.csv"), table).unwrap();
    machine.run_ok(&[&["add", "--sensors-file", "new.csv"], options].concat());
}

fn queue_signed_sensors(machine: &Cluster, names: &[&str]) {
    let sensors = Vec::from_iter(names.iter().map(|name| (*name, *name)));
    machine.queue_signed_sensors(&sensors, get_wall_time_ms());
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
    queue_signed_sensors(&laptop, &["spring", "well"]);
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
    queue_signed_sensors(&laptop, &["device"]);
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

/// Commits `body` with the root key, as a command does that is killed before it writes to a station.
fn queue_root_record(machine: &Cluster, body: RecordBody) -> Record {
    let deployment = machine.open_deployment();
    let mut builder = ChangeBuilder::new(
        deployment.load_registry().unwrap(),
        deployment.load_coverage().unwrap(),
        deployment.load_root_key().unwrap(),
        get_wall_time_ms(),
    );
    builder.add_record(body).unwrap();
    let change = builder.finish();
    DeploymentEditor::open(&deployment)
        .unwrap()
        .commit(&change)
        .unwrap();
    change.records[0].clone()
}

/// Returns the revocation of the deployment's operator key.
fn create_revocation(machine: &Cluster) -> RecordBody {
    RecordBody::Revocation(Revocation {
        key: machine
            .open_deployment()
            .load_operator_key()
            .unwrap()
            .get_public_key(),
        reason: "Rotation".to_owned(),
        retained_records: Vec::new(),
        record_list_ids: Vec::new(),
        exempt_cells: Vec::new(),
        exempt_stations: Vec::new(),
        kept_void_records: None,
    })
}

#[test]
fn reader_neither_applies_nor_publishes_a_queued_revocation() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let revocation = queue_root_record(&office, create_revocation(&office));
    let laptop = office.create_second_machine();
    // Release 0.6.0 has put a queued revocation into the registry file too.
    let path = office.open_deployment().get_directory().join("registry");
    let lines = [fs::read(&path).unwrap(), encode_records([&revocation])].concat();
    fs::write(path, lines).unwrap();
    office.run_ok(&["query", "--sensor", "sensor-0"]);
    laptop.run_ok(&["query", "--sensor", "sensor-0"]);
    assert_eq!(fetch_registry(&laptop).get_record(&revocation.id()), None);
    assert!(office.get_status()["problems"]["record_unpublished"].is_array());
    let error = office.run_failing(&["publish"]);
    assert!(error.contains("repeat `pastnet key revoke`"), "{error}");
}

#[test]
fn queued_delivery_limit_does_not_override_a_later_one() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let limit = DeliveryLimit {
        max_delay_ms: 60_000,
        ..DeliveryLimit::default()
    };
    let earlier = queue_root_record(&office, RecordBody::DeliveryLimit(limit));
    let outbox = office.open_deployment().get_directory().join("outbox");
    fs::rename(&outbox, office.get_path("saved-outbox")).unwrap();
    office.run_ok(&["configure", "--max-delivery-delay", "14d"]);
    fs::rename(office.get_path("saved-outbox"), &outbox).unwrap();
    let error = office.run_failing(&["publish"]);
    assert!(error.contains("published a later change"), "{error}");
    assert_eq!(fetch_registry(&office).get_record(&earlier.id()), None);

    // Release 0.6.0 has published it.
    put_records(&office, CellId(0), &[earlier]);
    common::wait_for("the limit that verdicts use", || {
        let output = office.run_ok(&["configure"]);
        output.contains("delay  1m\n").then_some(()).ok_or(output)
    });
    assert_eq!(fetch_registry(&office).get_max_delay_ms(), 14 * 86_400_000);
}

#[test]
fn registry_file_that_lacks_a_dependency_is_completed() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let declaration = "declare --sensor sensor-0 --at now --reason Opened --yes";
    let output = office.run_ok(&split_words(declaration));
    let id = output.split_whitespace().next_back().unwrap();
    office.run_ok(&["withdraw", id, "--reason", "Mistake", "--yes"]);
    let registry = fetch_registry(&office);
    let is_declaration = |record: &&Record| matches!(record.get_body(), RecordBody::Declaration(_));
    let path = office.open_deployment().get_directory().join("registry");
    fs::write(
        path,
        encode_records(registry.list_records().filter(|it| !is_declaration(it))),
    )
    .unwrap();
    assert_eq!(fetch_registry(&office).len(), registry.len());
}

#[test]
fn change_of_a_revoked_key_is_discarded() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    queue_signed_sensors(&laptop, &["spring"]);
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
fn failed_revision_keeps_the_queued_sensors() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    queue_signed_sensors(&laptop, &["spring"]);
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
    laptop.queue_signed_sensors(&[("second", "canal")], get_wall_time_ms());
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
    fs::write(office.get_path("new.csv"), "id,site\nthird,site-0\n").unwrap();
    laptop.queue_signed_sensors(&[("third", "site-0")], get_wall_time_ms());
    put_definitions(list_queued_records(&laptop));
    office.run_ok(&split_words("add --sensors-file new.csv"));
    assert_complete(2);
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
fn offline_device_is_signed_at_its_publication_after_the_queued_stations() {
    let office = Cluster::initialize(7, 1, &FAST_PARAMETERS);
    fs::write(office.get_path("new.csv"), "id,site\nsecond,site-0\n").unwrap();
    let add = "add --sensors-file new.csv --stations 1 --relay-only --offline";
    office.run_ok(&Vec::from_iter(add.split(' ')));
    office.run_failing(&["publish"]);
    let registry = office.open_deployment().load_registry().unwrap();
    assert!(
        registry.find_station("station-7").is_some() && registry.find_sensor("second").is_none()
    );

    office.start_stations();
    let start_ms = get_wall_time_ms();
    assert!(publish_meter(&office, SensorId(1)) >= start_ms);
    assert_eq!(office.open_deployment().load_queued_rows().unwrap(), []);
}

#[test]
fn offline_sensors_stay_unsigned_without_a_quorum_and_continue_the_generated_names() {
    let office = Cluster::initialize(7, 1, &FAST_PARAMETERS);
    for _ in 0..2 {
        office.run_ok(&["add", "--sensors", "1", "--offline"]);
    }
    office.run_failing(&["publish"]);
    assert_eq!(list_queued_records(&office), []);

    office.start_stations();
    office.run_ok(&["add", "--sensors", "1"]);
    let registry = fetch_registry(&office);
    for number in 1..=3 {
        let sensors = registry.list_named_sensors(&format!("sensor-{number}"));
        assert_eq!(sensors, [SensorId(number)]);
        assert!(registry.is_sensor_confirmed(sensors[0]));
    }
}

#[test]
fn signed_device_is_retried_byte_for_byte() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let installed_at_ms = get_wall_time_ms() - 3_600_000;
    office.queue_signed_sensors(&[("second", "site-0")], installed_at_ms);
    let definition = list_queued_records(&office).remove(0);
    assert_eq!(publish_meter(&office, SensorId(1)), installed_at_ms);
    let registry = fetch_registry(&office);
    let definitions = (registry.list_records())
        .filter(|record| list_defined_sensors(record).any(|(id, _)| id == SensorId(1)));
    assert_eq!(Vec::from_iter(definitions), [&definition]);
    let start_ms = registry.get_service_start_ms(SensorId(1));
    assert!((installed_at_ms + 3_500_000..u64::MAX).contains(&start_ms));
}

#[test]
fn later_definition_from_a_bundle_does_not_displace_a_published_cell() {
    let office = Cluster::start(7, 1, &FAST_PARAMETERS);
    let laptop = office.create_second_machine();
    office.run_ok(&split_words("add --stations 7 --sensors 2"));
    let published = fetch_registry(&office);
    assert!(published.list_cell_sensors(CellId(1)).count() > 0);
    let history = office.run_fleet("1s");
    laptop.run_ok(&split_words("add --stations 7 --offline"));
    let mut queued = list_queued_records(&laptop);
    queued.retain(pastnet_deployment::is_topology_record);
    let is_confirmation = |record: &Record| matches!(record.get_body(), RecordBody::Confirmation(it) if !it.is_complete);
    assert!(
        !laptop
            .open_deployment()
            .load_registry()
            .unwrap()
            .list_records()
            .any(is_confirmation)
    );
    put_records(&office, CellId(0), &queued);

    let registry = fetch_registry(&office);
    assert!(
        queued
            .iter()
            .all(|record| registry.get_record(&record.id()).is_some())
    );
    assert_eq!(
        registry.get_cell_definition(CellId(1)),
        published.get_cell_definition(CellId(1))
    );
    assert!(registry.list_stations().eq(published.list_stations()));
    let error = laptop.run_failing(&["publish"]);
    assert!(
        error.contains("another machine has used the ids"),
        "{error}"
    );
    assert_eq!(
        fetch_registry(&office)
            .list_records()
            .filter(|it| is_confirmation(it))
            .count(),
        1
    );
    office.assert_all_verified(&history);
}

#[test]
fn cell_gets_sensors_only_once_it_is_confirmed() {
    let office = Cluster::start(7, 2, &FAST_PARAMETERS);
    office.run_ok(&split_words("add --stations 7 --offline"));
    put_records(&office, CellId(0), &list_queued_records(&office));
    office.start_stations();
    let laptop = office.create_second_machine();
    assert_eq!(
        fetch_registry(&laptop).list_unconfirmed_cells(),
        [CellId(1)]
    );
    add_sensors(&laptop, &["spring"], &[]);
    laptop.run_ok(&["migrate"]);
    add_sensors(&laptop, &["well"], &[]);
    let registry = fetch_registry(&laptop);
    let cells = ["spring", "well"].map(|name| registry.find_sensor(name).unwrap().cell());
    assert_eq!(cells, [CellId(0), CellId(1)]);
    office.run_ok(&["publish"]);
}
