//! The record that gives a cell's members the secrets with which its sensors encrypt their values.

use pastnet_protocol::{CellId, SlotSecret, ValueSecret};
use serde::{Deserialize, Serialize};

use super::hex_list;
use crate::Hash;

/// The value secret of one key epoch, and those of all earlier ones. It is public, because each secret is wrapped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueSecrets {
    pub cell: CellId,
    /// The latest secret under the secret of each slot's holder.
    #[serde(with = "hex_list")]
    pub wrapped_secrets: Vec<Hash>,
    /// The secrets from key epoch 0 on, under the latest one. Their number is its key epoch.
    #[serde(with = "hex_list")]
    pub earlier_secrets: Vec<Hash>,
    /// Identifies the latest secret.
    #[serde(with = "hex")]
    pub check: Hash,
}

impl ValueSecrets {
    /// Wraps `latest`, and `earlier` by key epoch, for the holders of `slot_secrets`.
    pub fn wrap(
        cell: CellId,
        (latest, earlier): (&ValueSecret, &[ValueSecret]),
        slot_secrets: &[SlotSecret],
    ) -> Self {
        let wrap_latest = |secret: &SlotSecret| latest.wrap(&secret.0, earlier.len() as u16);
        let wrap_earlier =
            |(secret, key_epoch): (&ValueSecret, u16)| secret.wrap(&latest.0, key_epoch);
        Self {
            cell,
            wrapped_secrets: slot_secrets.iter().map(wrap_latest).collect(),
            earlier_secrets: earlier.iter().zip(0..=u16::MAX).map(wrap_earlier).collect(),
            check: latest.compute_check(),
        }
    }

    /// Returns the secrets by key epoch, or `None` if they were not wrapped for `slot_secret`.
    pub fn unwrap(&self, slot_secret: &SlotSecret) -> Option<Vec<ValueSecret>> {
        let latest_epoch = u16::try_from(self.earlier_secrets.len()).ok()?;
        let latest = (self.wrapped_secrets.iter())
            .map(|wrapped| ValueSecret::unwrap(wrapped, &slot_secret.0, latest_epoch))
            .find(|secret| secret.compute_check() == self.check)?;
        let earlier = (self.earlier_secrets.iter().zip(0..latest_epoch))
            .map(|(wrapped, key_epoch)| ValueSecret::unwrap(wrapped, &latest.0, key_epoch));
        Some(earlier.chain([latest.clone()]).collect())
    }
}
