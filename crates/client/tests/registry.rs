//! Registry writes and refreshes against failing and lying stations.

mod mock;

use std::sync::Arc;

use mock::{Behavior, FAULTY_BEHAVIORS, MockCell};
use pastnet_client::{ClientError, RegistrySync, RegistryWriter};
use pastnet_evidence::test_support::{CELL, START_MS, TestCell};
use pastnet_evidence::{AddressChange, Record, RecordBody, Registry, Scope};
use pastnet_protocol::StationId;

fn write_records(
    cell: &mut MockCell,
    registry: Arc<Registry>,
    records: Vec<Record>,
) -> Result<(), ClientError> {
    let mut writer = RegistryWriter::new(registry, records);
    cell.run_until(&mut writer, |writer| writer.poll_result().is_some());
    writer.poll_result().unwrap()
}

fn refresh_registry(cell: &mut MockCell) -> Result<Arc<Registry>, ClientError> {
    let mut sync = RegistrySync::new(Arc::clone(&cell.initial_registry), vec![Scope::Cell(CELL)]);
    cell.run_until(&mut sync, |sync| sync.poll_result().is_some());
    sync.poll_result().unwrap()
}

#[test]
fn new_record_among_many_is_found_by_comparison_in_a_cell_of_two_releases() {
    let mut cell = MockCell::new(0);
    let known = Vec::from_iter((0..100).map(|offset| cell.keys.declare_sensor(START_MS + offset)));
    cell.initial_registry = Arc::new(cell.keys.registry.clone());
    let registry = Arc::clone(&cell.initial_registry);
    write_records(&mut cell, Arc::clone(&registry), known).unwrap();
    let declaration = cell.keys.declare_sensor(START_MS - 1);
    cell.set_behavior(5, Behavior::Down);
    write_records(&mut cell, registry, vec![declaration.clone()]).unwrap();
    cell.discard_responses();
    // The quorum needs station 5, which refuses the comparison and lacks the record.
    cell.set_behavior(5, Behavior::Honest);
    cell.set_behavior(1, Behavior::Down);
    cell.set_behavior(3, Behavior::Down);
    let registry = refresh_registry(&mut cell).unwrap();
    assert!(registry.get_record(&declaration.id()).is_some());
}

#[test]
fn acknowledged_records_are_found_despite_two_faulty_stations() {
    let mut template = MockCell::new(0);
    let declaration = template.keys.declare_sensor(START_MS);
    let withdrawal = template.keys.withdraw_declaration(&declaration);
    for behavior in FAULTY_BEHAVIORS {
        let mut cell = template.clone();
        cell.set_behavior(0, behavior);
        cell.set_behavior(1, behavior);
        // The stations lack the declaration, so the writer must send it along.
        let registry = Arc::new(cell.keys.registry.clone());
        write_records(&mut cell, registry, vec![withdrawal.clone()]).unwrap();
        cell.discard_responses();
        let registry = refresh_registry(&mut cell).unwrap();
        assert_eq!(
            registry.list_withdrawals(&declaration.id()),
            std::slice::from_ref(&withdrawal),
            "{behavior:?}"
        );
    }
}

#[test]
fn four_stations_are_no_quorum() {
    let mut cell = MockCell::new(0);
    (0..3).for_each(|station| cell.set_behavior(station, Behavior::Silent));
    let (registry, declaration) = (
        Arc::clone(&cell.initial_registry),
        cell.keys.declare_sensor(START_MS),
    );
    assert!(matches!(
        write_records(&mut cell, registry, vec![declaration]),
        Err(ClientError::NoQuorum { .. })
    ));
    assert!(matches!(
        refresh_registry(&mut cell),
        Err(ClientError::NoQuorum { .. })
    ));
}

#[test]
fn record_of_another_deployment_is_not_sent() {
    let mut cell = MockCell::new(0);
    let (registry, declaration) = (
        Arc::clone(&cell.initial_registry),
        TestCell::new(2).declare_sensor(START_MS),
    );
    assert!(matches!(
        write_records(&mut cell, registry, vec![declaration]),
        Err(ClientError::InvalidRecord(_))
    ));
    assert_eq!(cell.now_ms, 0);
}

#[test]
fn optional_quorum_is_reported_without_a_retry() {
    for (down_count, has_quorum) in [(2, true), (3, false)] {
        let mut cell = MockCell::new(0);
        let declaration = cell.keys.declare_sensor(START_MS);
        cell.store_record(6..7, &declaration);
        (0..down_count).for_each(|station| cell.set_behavior(station, Behavior::Down));
        let registry = Arc::clone(&cell.initial_registry);
        let mut sync = RegistrySync::new(registry, vec![Scope::Cell(CELL)]).with_optional_quorums();
        cell.run_until(&mut sync, |sync| sync.poll_result().is_some());
        assert_eq!(sync.list_cell_results()[&CELL].is_ok(), has_quorum);
        assert!(sync.list_unacknowledged_records().contains(&declaration));
        assert!(cell.now_ms < 100, "took {} ms", cell.now_ms);
    }
}

#[test]
fn station_records_need_a_quorum() {
    let template = MockCell::new(0);
    let keys = &template.keys;
    // Station 0 is a member, and station 8 is a relay.
    for id in [0, 8].map(StationId) {
        let station = keys.registry.get_station(id).unwrap();
        let change = AddressChange {
            station: id,
            addresses: Some(station.get_addresses()),
        };
        let bodies = [
            RecordBody::Stations(vec![station.clone()]),
            RecordBody::AddressChange(change),
        ];
        for record in bodies.map(|body| keys.sign_record(&keys.root_key, body)) {
            for (silent_count, is_acknowledged) in [(2, true), (3, false)] {
                let mut cell = template.clone();
                (0..silent_count).for_each(|station| cell.set_behavior(station, Behavior::Silent));
                let registry = Arc::clone(&cell.initial_registry);
                let result = write_records(&mut cell, registry, vec![record.clone()]);
                assert_eq!(result.is_ok(), is_acknowledged, "{result:?}");
            }
        }
    }
}
