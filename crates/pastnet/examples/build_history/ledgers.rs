//! Gives each station the ledger that it would have after storing the generated seals.

use std::sync::Arc;

use anyhow::Result;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_notary::{Node, NodeConfig, Now, Tuning};
use pastnet_storage::OsFileSystem;
use rayon::prelude::*;

use crate::files::{UnsyncedFileSystem, list_station_directories};

/// Opens the production node of each station, and has it apply its seals. The closed index ranges
/// decide what a station vouches for, and which seals a read opens.
pub fn write_ledgers(deployment: &Deployment) -> Result<()> {
    let stations = list_station_directories(deployment)?;
    (stations.par_iter().with_max_len(1)).try_for_each(|station| {
        station.install_initial_data()?;
        let config = NodeConfig {
            station: station.station,
            root: station.root,
            tuning: Tuning::default(),
            seed: rand::random(),
        };
        let keys = OsFileSystem::open(station.get_keys_directory())?;
        let data = UnsyncedFileSystem(OsFileSystem::open(station.get_data_directory())?);
        let now = Now {
            monotonic_ms: 0,
            wall_ms: get_wall_time_ms(),
        };
        Ok(Node::open(config, Arc::new(keys), Arc::new(data), now)?.apply_all_seals()?)
    })
}
