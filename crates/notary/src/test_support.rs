//! The context and the store of one slot, for testing a component without a node or a network.

use std::sync::Arc;

use pastnet_deployment::Provisioned;
use pastnet_evidence::{Registry, SlotId, SlotSet};
use pastnet_protocol::CellId;
use pastnet_storage::MemoryFileSystem;

use crate::clock::LinkDelays;
use crate::context::{Context, Membership};
use crate::disk_space::{DiskSpace, DiskState};
use crate::keys::KeyStore;
use crate::registry_store::RegistryStore;
use crate::station::Station;
use crate::store::Store;
use crate::{NodeConfig, Now, Tuning};

pub const CELL: CellId = CellId(0);
pub const START_MS: u64 = 1_800_000_000_000;

/// The inputs of the components.
pub struct Environment {
    pub registry: Registry,
    pub membership: Membership,
    keys: KeyStore,
    pub tuning: Tuning,
}

pub fn get_now(elapsed_ms: u64) -> Now {
    Now {
        monotonic_ms: elapsed_ms,
        wall_ms: START_MS + elapsed_ms,
    }
}

impl Environment {
    /// Returns the environment and the empty store of the first holder of `slot`.
    pub fn open(provisioned: &Provisioned, slot: SlotId) -> (Self, Store) {
        let registry = provisioned.registry.clone();
        let station = registry.get_members(CELL).unwrap()[slot].station;
        let membership = Membership::new(&registry, CELL, station).unwrap();
        let disk = Arc::new(MemoryFileSystem::new(0));
        provisioned.write_station_keys(station, &*disk).unwrap();
        let keys = KeyStore::open(disk.clone(), get_now(0)).unwrap();
        let config = NodeConfig {
            station,
            root: registry.fingerprint(),
            tuning: Tuning::default(),
            seed: 0,
        };
        let tenure = registry.get_tenure(CELL, station).unwrap();
        let secret = keys.read_slot_secret(CELL, tenure).unwrap().unwrap();
        let data = Arc::new(MemoryFileSystem::new(0));
        let station = Station {
            min_round_trip_ms: 0,
            now: get_now(0),
            config,
            registry_store: RegistryStore::open(&config, &keys, data.clone()).unwrap(),
            disk: DiskSpace::open(disk, data.clone()),
            data,
            keys,
        };
        let (store, _) = Store::open(&station, membership, tenure, secret).unwrap();
        let environment = Self {
            registry,
            membership,
            keys: station.keys,
            tuning: config.tuning,
        };
        (environment, store)
    }

    pub fn create_context(&self, elapsed_ms: u64) -> Context<'_> {
        Context {
            now: get_now(elapsed_ms),
            tuning: &self.tuning,
            registry: &self.registry,
            membership: self.membership,
            sender: self.membership.slot,
            incarnation: 0,
            signer: &self.keys.signer,
            trusted_time_ms: START_MS,
            is_clock_plausible: true,
            is_clock_confirmed: true,
            is_caught_up: true,
            disk_state: DiskState::Available,
            live_slots: SlotSet::from_count(7),
            delays: LinkDelays::default(),
        }
    }
}
