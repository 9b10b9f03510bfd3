//! Derives slot secrets and sensor keys from the authority key.

use anyhow::{Context, Result};
use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, RekeySecret, SlotSecret};

use crate::files::Seed;

/// The authority key. It yields every sensor's keys for all time, so it belongs offline.
#[derive(Clone)]
pub struct SensorIssuer {
    secret: Seed,
}

impl SensorIssuer {
    pub(crate) fn new(secret: Seed) -> Self {
        Self { secret }
    }

    pub(crate) fn get_secret(&self) -> &Seed {
        &self.secret
    }

    /// Returns the secret of the current holder of `slot`. It depends on the holder's signing root,
    /// so a replacement that was prepared and abandoned shares no secret with a later one.
    pub fn derive_slot_secret(
        &self,
        registry: &Registry,
        cell: CellId,
        slot: u8,
    ) -> Result<SlotSecret> {
        let member = registry
            .get_members(cell)
            .and_then(|members| members.get(usize::from(slot)));
        let (member, station) = member
            .and_then(|member| Some((member, registry.get_station(member.station)?)))
            .with_context(|| format!("slot {slot} of cell {cell} has no holder"))?;
        Ok(SlotSecret(self.derive_secret(
            "pastnet slot secret v1",
            &[
                &cell.0.to_le_bytes(),
                &[slot],
                &member.generation.to_le_bytes(),
                &station.signing_root,
            ],
        )))
    }

    /// Returns the current secrets of `cell` by slot, and the cell's key epoch.
    pub fn derive_cell_secrets(
        &self,
        registry: &Registry,
        cell: CellId,
    ) -> Result<(Vec<SlotSecret>, u16)> {
        let slots = 0..registry.parameters().quorum.slot_count() as u8;
        let secrets = slots.map(|slot| self.derive_slot_secret(registry, cell, slot));
        Ok((
            secrets.collect::<Result<_>>()?,
            get_key_epoch(registry, cell),
        ))
    }

    /// Returns the secret behind the rekey chains of the sensors of `cell`.
    pub fn derive_rekey_secret(&self, cell: CellId) -> RekeySecret {
        RekeySecret(self.derive_secret("pastnet rekey secret v1", &[&cell.0.to_le_bytes()]))
    }

    fn derive_secret(&self, context: &str, fields: &[&[u8]]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        hasher.update(&*self.secret);
        for field in fields {
            hasher.update(field);
        }
        hasher.finalize().into()
    }
}

/// Returns the number of slot changes that `cell` has had.
pub(crate) fn get_key_epoch(registry: &Registry, cell: CellId) -> u16 {
    let members = registry.get_members(cell).unwrap_or_default();
    members.iter().map(|member| member.generation).sum()
}
