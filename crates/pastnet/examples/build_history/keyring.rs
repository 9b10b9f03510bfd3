//! The signing keys of all past and present stations, from their first key periods on.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use pastnet_deployment::Deployment;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Hash, Registry, Signature, Signer, get_key_period};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::key_files::SIGNER_FILE;
use pastnet_storage::{FileSystem, OsFileSystem};
use rayon::prelude::*;

use crate::files::list_station_directories;

pub struct Keyring(BTreeMap<StationId, Signer>);

impl Keyring {
    pub fn load(deployment: &Deployment) -> Result<Self> {
        let mut keyring = Self(BTreeMap::new());
        for station in list_station_directories(deployment)? {
            let bytes = OsFileSystem::open(station.get_keys_directory())?.read_file(SIGNER_FILE)?;
            let bytes = bytes.context("the station has no signing key")?;
            keyring.add_signer(Signer::from_bytes(&bytes)?);
        }
        Ok(keyring)
    }

    pub fn add_signer(&mut self, signer: Signer) {
        self.0.insert(signer.get_station(), signer);
    }

    /// Stores the key of the present period in the directory of each station.
    pub fn save_current_keys(&self, deployment: &Deployment) -> Result<()> {
        (list_station_directories(deployment)?.par_iter()).try_for_each(|station| {
            let mut signer = self.0[&station.station].clone();
            signer.evolve_to(get_key_period(get_wall_time_ms()))?;
            let keys = OsFileSystem::open(station.get_keys_directory())?;
            Ok(keys.replace_secret_file(SIGNER_FILE, &signer.to_bytes())?)
        })
    }
}

/// Copies of the keys of one cell, which evolve with the periods that they are asked to sign in.
#[derive(Default)]
pub struct CellSigners(BTreeMap<StationId, Signer>);

impl CellSigners {
    /// Returns `count` signatures of `digest` in `period`, which is not less than in an earlier call. The
    /// signers rotate with the period. A slot signs nothing in the period in which it changes its holder.
    pub fn sign_digest(
        &mut self,
        (keyring, registry, cell): (&Keyring, &Registry, CellId),
        period: u32,
        digest: &Hash,
        count: usize,
    ) -> Result<Vec<Signature>> {
        let tenures = registry.list_tenures(cell).iter().filter(|tenure| {
            get_key_period(tenure.since_ms) < period
                && (tenure.until_ms).is_none_or(|until_ms| period < get_key_period(until_ms))
        });
        let mut stations = Vec::from_iter(tenures.map(|tenure| tenure.station));
        let rotation = period as usize % stations.len();
        stations.rotate_left(rotation);
        let sign = |station: &StationId| {
            let signer = (self.0.entry(*station)).or_insert_with(|| keyring.0[station].clone());
            if signer.period() != period {
                signer.evolve_to(period)?;
            }
            Ok(signer.sign(digest))
        };
        stations[..count].iter().map(sign).collect()
    }
}
