//! In-memory deployments, cached because key generation costs more than a typical run.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use pastnet_deployment::{Provisioned, provision};
use pastnet_evidence::Registry;
use pastnet_storage::{MemoryFileSystem, MemorySnapshot};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::scenario::Scenario;
use crate::topology::create_deployment_spec;

/// The Unix time at which every simulated deployment is provisioned: 2027-01-01T00:00:00Z.
pub const PROVISIONING_TIME_MS: u64 = 1_798_761_600_000;

pub struct SimulatedDeployment {
    pub provisioned: Provisioned,
    pub registry: Arc<Registry>,
    /// The keys directory of each station, by station id.
    pub key_directories: Vec<MemorySnapshot>,
}

/// Returns the deployment of `scenario`. Its keys are the same for every seed.
pub fn get_deployment(scenario: &Scenario) -> Result<Arc<SimulatedDeployment>> {
    static CACHE: Mutex<BTreeMap<String, Arc<SimulatedDeployment>>> = Mutex::new(BTreeMap::new());
    let lock_cache = || CACHE.lock().unwrap_or_else(PoisonError::into_inner);
    let classes = scenario.sensors.iter().map(|class| {
        (
            class.count,
            class.sample_period,
            class.channels,
            class.get_window_length(),
            class.audible_stations,
        )
    });
    let key = format!(
        "{:?} {:?}",
        scenario.deployment,
        classes.collect::<Vec<_>>()
    );
    if let Some(deployment) = lock_cache().get(&key) {
        return Ok(deployment.clone());
    }
    let provisioned = provision(
        &create_deployment_spec(scenario)?,
        &mut ChaCha8Rng::seed_from_u64(0),
        PROVISIONING_TIME_MS,
    )?;
    let mut key_directories = Vec::new();
    for keys in &provisioned.stations {
        let directory = MemoryFileSystem::new(0);
        provisioned.write_station_keys(keys.station, &directory)?;
        key_directories.push(directory.take_snapshot());
    }
    let deployment = Arc::new(SimulatedDeployment {
        registry: Arc::new(provisioned.registry.clone()),
        provisioned,
        key_directories,
    });
    lock_cache().insert(key, deployment.clone());
    Ok(deployment)
}
