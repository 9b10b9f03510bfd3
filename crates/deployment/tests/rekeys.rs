//! Every sensor can follow its cell's replacements, from whichever registry it was issued.

use pastnet_deployment::{
    ChangeBuilder, DeploymentSpec, SensorClass, SensorSpec, SigningHistory, Succession,
    list_cells_needing_upgrade, list_sensors_without_rekeys, provision,
};
use pastnet_evidence::{RecordBody, Registry, Scope};
use pastnet_protocol::{CellId, StationId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const START_MS: u64 = 1_800_000_000_000;
const CELL: CellId = CellId(0);

#[test]
fn sensor_that_a_replacement_did_not_know_gets_its_messages_with_the_next() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let class = SensorClass {
        count: 1,
        ..SensorClass::default()
    };
    let spec = DeploymentSpec::generate_with_classes(7, &[class]);
    let provisioned = provision(&spec, &mut random, START_MS).unwrap();
    let (issuer, key) = (&provisioned.issuer, &provisioned.root_key);
    let start_change = |registry: &Registry| {
        ChangeBuilder::new(
            registry.clone(),
            provisioned.coverage.clone(),
            key.clone(),
            START_MS,
        )
    };
    let mut replace_station = |registry: &Registry, id| {
        let (mut builder, name) = (start_change(registry), format!("successor-{id}"));
        let retired = registry.get_station(StationId(id)).unwrap();
        let succession = Succession::new(retired, &name, SigningHistory::default());
        (builder.replace_station(issuer, &succession, "test", &mut random)).unwrap();
        builder.finish().registry
    };

    let mut builder = start_change(&provisioned.registry);
    let (_, first) = provisioned.registry.list_sensors().next().unwrap();
    let added = SensorSpec {
        name: "added".to_owned(),
        site: "added".to_owned(),
        ..SensorSpec::from(first)
    };
    builder.add_sensors(&[added]).unwrap();
    let addition = builder.finish();
    let id = addition.registry.find_sensor("added").unwrap();
    let mut sensor = issuer
        .issue_state(&addition.registry, id, START_MS)
        .unwrap();

    // The order of the epochs is not that of the slots, and one slot changes twice.
    let mut registry = provisioned.registry.clone();
    for station in [4, 1, 7] {
        registry = replace_station(&registry, station);
    }
    registry.insert_all(addition.records).unwrap();
    let registry = replace_station(&registry, 2);

    for _ in 0..4 {
        for record in registry.list_scope_records(Scope::Cell(CELL)) {
            if let RecordBody::Rekeys(rekeys) = record.get_body() {
                for entry in &rekeys.messages {
                    sensor.handle_datagram(0, &entry.value_message, |_| {});
                }
            }
        }
    }
    let expected = issuer.issue_state(&registry, id, START_MS).unwrap();
    assert_eq!(sensor.key_epoch(), 4);
    let [actual_key, expected_key] = [&sensor, &expected].map(|it| it.get_value_key().unwrap().0);
    assert_eq!(actual_key, expected_key);
    for slot in 0..7 {
        let [actual, expected] = [&sensor, &expected].map(|state| state.get_slot_keys(slot));
        assert!((actual.link_key, actual.time_chain) == (expected.link_key, expected.time_chain));
    }
    let mut builder = start_change(&registry);
    builder.add_missing_rekeys(issuer, CELL).unwrap();
    assert!(builder.finish().records.is_empty());
}

#[test]
fn messages_of_an_overridden_replacement_are_not_listed() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let class = SensorClass {
        count: 1,
        ..SensorClass::default()
    };
    let spec = DeploymentSpec::generate_with_classes(7, &[class]);
    let provisioned = provision(&spec, &mut random, START_MS).unwrap();
    let mut replace_station = |registry: &Registry, id, now_ms| {
        let (coverage, key) = (provisioned.coverage.clone(), provisioned.root_key.clone());
        let mut builder = ChangeBuilder::new(registry.clone(), coverage, key, now_ms);
        let retired = registry.get_station(StationId(id)).unwrap();
        let succession = Succession::new(retired, &format!("new-{now_ms}"), Default::default());
        (builder.replace_station(&provisioned.issuer, &succession, "test", &mut random)).unwrap();
        builder.finish()
    };
    let list_slots = |registry: &Registry| {
        Vec::from_iter((registry.list_rekeys(CELL).iter()).map(|(epoch, it)| (*epoch, it.slot.0)))
    };
    // Both successors get one id, so only the change of the lower slot applies.
    let mut registry = replace_station(&provisioned.registry, 0, START_MS).registry;
    let overridden = replace_station(&provisioned.registry, 1, START_MS + 1);
    registry.insert_all(overridden.records).unwrap();
    assert_eq!(list_slots(&registry), [(0, 0)]);
    let registry = replace_station(&registry, 1, START_MS + 2).registry;
    assert_eq!(list_slots(&registry), [(0, 0), (1, 1)]);
}

#[test]
fn sensor_gets_neither_messages_nor_a_state_for_the_epochs_before_its_definition() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let class = SensorClass {
        count: 1,
        ..SensorClass::default()
    };
    let spec = DeploymentSpec::generate_with_classes(7, &[class]);
    let provisioned = provision(&spec, &mut random, START_MS).unwrap();
    let start_change = |registry: &Registry| {
        let (coverage, key) = (provisioned.coverage.clone(), provisioned.root_key.clone());
        ChangeBuilder::new(registry.clone(), coverage, key, START_MS)
    };
    let mut replace_station = |registry: &Registry, id| {
        let mut builder = start_change(registry);
        let retired = registry.get_station(StationId(id)).unwrap();
        let succession = Succession::new(retired, &format!("new-{id}"), Default::default());
        (builder.replace_station(&provisioned.issuer, &succession, "test", &mut random)).unwrap();
        builder.finish().registry
    };
    let mut builder = start_change(&replace_station(&provisioned.registry, 0));
    let spare = SensorSpec {
        name: "spare".to_owned(),
        site: "spare".to_owned(),
        ..SensorSpec::from(provisioned.registry.list_sensors().next().unwrap().1)
    };
    builder.add_sensors(&[spare]).unwrap();
    let addition = builder.finish();
    let id = addition.registry.find_sensor("spare").unwrap();

    let registry = replace_station(&addition.registry, 1);
    let mut rekeys = registry.list_rekeys(CELL);
    rekeys.retain(|(_, it)| it.messages.iter().any(|entry| entry.sensor == id));
    assert_eq!(Vec::from_iter(rekeys.iter().map(|it| it.0)), [1]);

    let mut outdated = provisioned.registry.clone();
    outdated.insert_all(addition.records).unwrap();
    let issue_state = |registry| provisioned.issuer.issue_state(registry, id, START_MS);
    assert!(issue_state(&addition.registry).is_ok());
    assert!(issue_state(&outdated).is_err_and(|error| error.to_string().contains("lacks")));
}

#[test]
fn sensor_that_a_recovery_did_not_know_is_listed_until_it_has_its_messages() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let class = SensorClass {
        count: 1,
        ..SensorClass::default()
    };
    let spec = DeploymentSpec::generate_with_classes(7, &[class]);
    let provisioned = provision(&spec, &mut random, START_MS).unwrap();
    let start_change = |registry: &Registry, now_ms| {
        let (coverage, key) = (provisioned.coverage.clone(), provisioned.root_key.clone());
        ChangeBuilder::new(registry.clone(), coverage, key, now_ms)
    };
    let add_sensor = |registry: &Registry, name: &str, now_ms| {
        let mut builder = start_change(registry, now_ms);
        let spec = SensorSpec {
            name: name.to_owned(),
            site: name.to_owned(),
            ..SensorSpec::from(registry.list_sensors().next().unwrap().1)
        };
        builder.add_sensors(&[spec]).unwrap();
        builder.finish()
    };
    let addition = add_sensor(&provisioned.registry, "unknown", START_MS + 1000);
    let successions = [0, 1, 2].map(|id| {
        let retired = provisioned.registry.get_station(StationId(id)).unwrap();
        Succession::new(
            retired,
            &format!("successor-{id}"),
            SigningHistory::default(),
        )
    });
    let mut builder = start_change(&provisioned.registry, START_MS + 60_000);
    (builder.recover_cell(&provisioned.issuer, CELL, &successions, "test", &mut random)).unwrap();
    let mut registry = builder.finish().registry;
    assert!(list_sensors_without_rekeys(&registry, CELL).is_empty());

    registry.insert_all(addition.records).unwrap();
    let registry = add_sensor(&registry, "later", START_MS + 60_000).registry;
    let expected = [registry.find_sensor("unknown").unwrap()].into();
    assert_eq!(list_sensors_without_rekeys(&registry, CELL), expected);
    let mut builder = start_change(&registry, START_MS + 120_000);
    (builder.add_missing_rekeys(&provisioned.issuer, CELL)).unwrap();
    assert!(list_sensors_without_rekeys(&builder.finish().registry, CELL).is_empty());
}

#[test]
fn recovery_during_an_upgrade_passes_on_the_secrets_and_needs_only_its_own_cell() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let provisioned = provision(&DeploymentSpec::generate(14, 2), &mut random, START_MS).unwrap();
    let records = (provisioned.registry.list_records()).filter(|it| it.get_version() < 7);
    let fingerprint = provisioned.registry.fingerprint();
    let registry = Registry::from_records(fingerprint, Vec::from_iter(records.cloned())).unwrap();
    let successions = Vec::from_iter(registry.get_members(CELL).unwrap()[..3].iter().map(|it| {
        let lost = registry.get_station(it.station).unwrap();
        Succession::new(lost, &format!("{}b", lost.name), SigningHistory::default())
    }));
    let (coverage, key) = (provisioned.coverage, provisioned.root_key);
    let mut builder = ChangeBuilder::new(registry.clone(), coverage, key, START_MS);
    (builder.recover_cell(&provisioned.issuer, CELL, &successions, "test", &mut random)).unwrap();
    let records = builder.finish().records;
    let changes = (records.iter()).flat_map(|record| record.get_body().get_slot_changes());
    assert_eq!(changes.filter(|it| it.inheritance.is_some()).count(), 3);
    assert_eq!(list_cells_needing_upgrade(&registry, &records, 6), [CELL]);
}
