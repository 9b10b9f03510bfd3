//! SHA-256 digests and the root fingerprint.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Error;

/// A SHA-256 digest.
pub type Hash = [u8; 32];

/// Returns the SHA-256 digest of the concatenation of `parts`.
pub(crate) fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// The SHA-256 digest of the root public key. It identifies a deployment, and every signature
/// covers it. The text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RootFingerprint(#[serde(with = "hex")] pub Hash);

impl RootFingerprint {
    /// Returns the fingerprint of the deployment whose root key is `public_key`.
    pub fn from_public_key(public_key: &[u8; 32]) -> Self {
        Self(hash_parts(&[public_key]))
    }
}

impl fmt::Display for RootFingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for RootFingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RootFingerprint({self})")
    }
}

impl FromStr for RootFingerprint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        hex::FromHex::from_hex(text.trim())
            .map(Self)
            .map_err(|_| Error::malformed("root fingerprint", "expected 64 hexadecimal digits"))
    }
}
