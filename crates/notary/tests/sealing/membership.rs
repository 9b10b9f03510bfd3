//! How a station finds its peers after it has lost its data directory or missed their replacement.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use pastnet_deployment::{DeploymentSpec, provision};
use pastnet_evidence::{AddressChange, RecordBody, Registry, StationAddresses};
use pastnet_notary::message::{PeerMessage, RegistryMessage};
use pastnet_notary::{Input, Node, NodeConfig, Now, Output, StationLogic, Tuning};
use pastnet_protocol::StationId;
use pastnet_storage::{FileSystem, MemoryFileSystem};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::rekey::replace_oldest_member;
use crate::replacement::put_records;
use crate::{start_cell, start_change};

/// Restarts the station with an empty data directory, and returns its registry before any peer has answered.
fn restart_with_empty_disk(cell: &mut TestCell, station_index: usize) -> Registry {
    cell.stations[station_index].data.erase();
    cell.restart(station_index);
    let node = cell.stations[station_index].node.as_ref().unwrap();
    node.get_registry().clone()
}

/// Moves station 0 to `port`, and returns its addresses.
fn move_station(cell: &mut TestCell, port: u16) -> StationAddresses {
    cell.run_for(100);
    let addresses = StationAddresses {
        radio: SocketAddr::from(([127, 0, 0, 2], port)),
        backhaul: vec![format!("127.0.0.2:{port}")],
        metrics: SocketAddr::from(([127, 0, 0, 3], port)),
    };
    let change = AddressChange {
        station: StationId(0),
        addresses: Some(addresses.clone()),
    };
    let record = start_change(cell).add_record(RecordBody::AddressChange(change));
    put_records(cell, 0..STATION_COUNT, &[record.unwrap()]);
    addresses
}

#[test]
fn empty_disk_starts_at_the_latest_address_and_address_changes_take_bounded_space() {
    let mut cell = start_cell();
    let mut sizes_bytes = Vec::new();
    for port in 10_000..10_040 {
        let expected = move_station(&mut cell, port);
        let registry = restart_with_empty_disk(&mut cell, 0);
        let station = registry.get_station(StationId(0)).unwrap();
        assert_eq!(station.get_addresses(), expected);
        let file = cell.stations[0].keys.read_file("membership").unwrap();
        sizes_bytes.push(file.unwrap().len());
    }
    assert_eq!(sizes_bytes[20], sizes_bytes[39]);
}

#[test]
fn empty_disk_knows_the_successors_of_all_its_first_peers() {
    let mut cell = start_cell();
    cell.run_for(3000);
    let survivor = STATION_COUNT - 1;
    (0..survivor).for_each(|retired| replace_oldest_member(&mut cell, retired));
    let registry = restart_with_empty_disk(&mut cell, survivor);
    let expected = cell.provisioned.registry.get_members(CELL);
    assert_eq!(registry.get_members(CELL), expected);
    for member in expected.unwrap() {
        let key = registry.get_station(member.station).unwrap().transport_key;
        assert!(registry.find_transport_peer(&key).is_some());
    }
    cell.run_for(10_000);
    assert!(cell.get_status(survivor).is_caught_up);
}

#[test]
fn malformed_membership_file_is_rewritten_from_the_log() {
    let mut cell = start_cell();
    let expected = move_station(&mut cell, 10_000);
    (cell.stations[0].keys.replace_file("membership", b"junk")).unwrap();
    cell.restart(0);
    let registry = restart_with_empty_disk(&mut cell, 0);
    let station = registry.get_station(StationId(0)).unwrap();
    assert_eq!(station.get_addresses(), expected);
}

#[test]
fn relay_asks_other_stations_for_records_only_while_its_cell_is_unreachable() {
    const START_MS: u64 = 1_800_000_000_000;
    let spec = DeploymentSpec::generate(2 * STATION_COUNT + 1, 2);
    let provisioned = provision(&spec, &mut ChaCha8Rng::seed_from_u64(0), START_MS).unwrap();
    let registry = &provisioned.registry;
    let cells = registry.list_cells();
    let has_no_slot =
        |id: &StationId| (cells.iter()).all(|cell| registry.get_slot(*cell, *id).is_none());
    let relay = (registry.list_stations().map(|station| station.id)).find(has_no_slot);
    let relay = relay.unwrap();
    let cell = cells[usize::from(relay.0) % cells.len()];
    let members = registry.get_members(cell).unwrap().iter();
    let members = BTreeSet::from_iter(members.map(|member| member.station));
    for unreachable_count in [0, 1, STATION_COUNT] {
        let unreachable = Vec::from_iter(members.iter().take(unreachable_count));
        let keys = MemoryFileSystem::new(0);
        provisioned.write_station_keys(relay, &keys).unwrap();
        let config = NodeConfig {
            station: relay,
            root: registry.fingerprint(),
            tuning: Tuning::default(),
            seed: 0,
        };
        let get_now = |monotonic_ms| Now {
            monotonic_ms,
            wall_ms: START_MS + monotonic_ms,
        };
        let data = Arc::new(MemoryFileSystem::new(0));
        let mut node = Node::open(config, Arc::new(keys), data, get_now(0)).unwrap();
        let mut asked = BTreeSet::new();
        for now in (0..300).map(|time_s| get_now(1000 * time_s)) {
            node.handle_input(now, Input::Timeout).unwrap();
            while let Some(output) = node.poll_output() {
                if let Output::Peer { station, message } = output
                    && let Some(PeerMessage::Registry(RegistryMessage::Digest(..))) =
                        PeerMessage::decode(&message)
                {
                    asked.insert(station);
                    if unreachable.contains(&&station) {
                        (node.handle_input(now, Input::Unreachable { station })).unwrap();
                    }
                }
            }
        }
        match unreachable_count == STATION_COUNT {
            true => assert_eq!(asked.len(), 2 * STATION_COUNT),
            false => assert_eq!(asked, members),
        }
    }
}
