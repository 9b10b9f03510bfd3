//! The secrets of one station.

use anyhow::Result;
use pastnet_evidence::{Registry, Scope, Signer, encode_records};
use pastnet_protocol::StationId;
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::{REGISTRY_FILE, SIGNER_FILE, get_slot_file_name};

use crate::issuer::SensorIssuer;
use pastnet_storage::config_files::{Seed, encode_key};

/// The keys that are generated for a station. Its slot secrets are derived.
#[derive(Clone)]
pub struct StationKeys {
    pub station: StationId,
    /// The Ed25519 seed of its backhaul connections.
    pub transport_key: Seed,
    pub signer: Signer,
}

impl StationKeys {
    /// Writes the station's keys directory: its signer, its own and inherited secrets of each slot that it
    /// holds in `registry`, and the global records and those of its cells.
    pub fn write_files(
        &self,
        registry: &Registry,
        issuer: &SensorIssuer,
        keys: &dyn FileSystem,
    ) -> Result<()> {
        keys.replace_file(SIGNER_FILE, &self.signer.to_bytes())?;
        let mut scopes = vec![Scope::Global];
        for cell in registry.list_cells() {
            if let Some(tenure) = registry.get_tenure(cell, self.station) {
                let secret = issuer.derive_slot_secret(registry, cell, tenure.slot)?;
                let name = get_slot_file_name(cell, tenure.slot, tenure.generation);
                keys.replace_file(&name, &encode_key(&secret.0))?;
                for inherited in registry.list_inherited_secrets(cell, tenure) {
                    let secret = issuer.derive_tenure_secret(registry, cell, inherited.tenure)?;
                    let name = get_slot_file_name(cell, tenure.slot, inherited.tenure.generation);
                    keys.replace_file(&name, &encode_key(&secret.0))?;
                }
                scopes.push(Scope::Cell(cell));
            }
        }
        let records = scopes
            .into_iter()
            .flat_map(|scope| registry.list_scope_records(scope));
        Ok(keys.replace_file(REGISTRY_FILE, &encode_records(records))?)
    }
}

/// Returns the Ed25519 public key of `seed`.
pub fn derive_public_key(seed: &[u8; 32]) -> [u8; 32] {
    ed25519_dalek::SigningKey::from_bytes(seed)
        .verifying_key()
        .to_bytes()
}
