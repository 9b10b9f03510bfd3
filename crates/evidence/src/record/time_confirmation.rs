//! An operator's signed statement of the present time. Stations act on it and do not store it.

use ed25519_dalek::Signer as _;
use pastnet_protocol::StationId;
use serde::{Deserialize, Serialize};

use super::RecordKey;
use crate::hash::hash_parts;
use crate::signature::is_ed25519_valid;
use crate::{Hash, Registry, RootFingerprint};

/// States that the true time was `time_ms` when it was signed. It is valid for one station, so that a
/// captured one cannot replay its own to the others when their clocks have stepped back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeConfirmation {
    pub time_ms: u64,
    signer: [u8; 32],
    #[serde(with = "serde_bytes")]
    signature: [u8; 64],
}

impl TimeConfirmation {
    /// Signs `time_ms` for `station` of the deployment with `fingerprint`.
    pub fn sign(
        key: &RecordKey,
        fingerprint: &RootFingerprint,
        station: StationId,
        time_ms: u64,
    ) -> Self {
        Self {
            time_ms,
            signer: key.get_public_key(),
            signature: key
                .0
                .sign(&hash_message(fingerprint, station, time_ms))
                .to_bytes(),
        }
    }

    /// Returns true if the root key or an operator key that is not revoked signed it for `station`.
    pub fn is_authorized(&self, registry: &Registry, station: StationId) -> bool {
        let message = hash_message(&registry.fingerprint(), station, self.time_ms);
        registry.get_signer_name(&self.signer).is_some()
            && !registry.is_key_revoked(&self.signer)
            && is_ed25519_valid(&self.signer, &message, &self.signature)
    }
}

fn hash_message(fingerprint: &RootFingerprint, station: StationId, time_ms: u64) -> Hash {
    hash_parts(&[
        b"pastnet/time/v2",
        &fingerprint.0,
        &station.0.to_be_bytes(),
        &time_ms.to_be_bytes(),
    ])
}
