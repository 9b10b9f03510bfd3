//! Keeps a successor's key proofs in the keys directory, where they outlive the data disk. No peer
//! could restore them.

use std::sync::Arc;

use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::{Hash, hash_leaf};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::FileSystem;

use crate::Result;

const FILE_VERSION: u8 = 1;

/// For each sensor, a Unix second by which its rekey message had been opened.
pub type KeyProofs = Vec<(SensorId, u32)>;

/// The file of one slot: a version byte, [`KeyProofs`] in postcard encoding, and the hash of both.
pub struct KeyProofFile {
    file_system: Arc<dyn FileSystem>,
    path: String,
    /// The hash in the file, or `None` if that is missing or corrupt.
    checksum: Option<Hash>,
}

impl KeyProofFile {
    pub fn new(file_system: Arc<dyn FileSystem>, cell: CellId) -> Self {
        Self {
            file_system,
            path: format!("key-proofs-{}", cell.0),
            checksum: None,
        }
    }

    /// Returns `None` if the file is missing or corrupt.
    pub fn read_proofs(&mut self) -> Result<Option<KeyProofs>> {
        let bytes = self.file_system.read_file(&self.path)?.unwrap_or_default();
        Ok(bytes.split_last_chunk().and_then(|(encoded, checksum)| {
            let is_intact = hash_leaf(encoded) == *checksum;
            let proofs = decode_versioned(FILE_VERSION, encoded).filter(|_| is_intact)?;
            self.checksum = Some(*checksum);
            Some(proofs)
        }))
    }

    /// Durably replaces the file, unless it holds `proofs` already.
    pub fn save_proofs(&mut self, proofs: &KeyProofs) -> Result<()> {
        let mut bytes = encode_versioned(FILE_VERSION, proofs);
        let checksum = hash_leaf(&bytes);
        if self.checksum != Some(checksum) {
            bytes.extend(checksum);
            self.file_system.replace_file(&self.path, &bytes)?;
            self.checksum = Some(checksum);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pastnet_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn corrupt_or_truncated_file_gives_no_proof() {
        let keys = Arc::new(MemoryFileSystem::new(0));
        let mut file = KeyProofFile::new(keys.clone(), CellId(0));
        let proofs = vec![(SensorId(3), 1_800_000_000)];
        file.save_proofs(&proofs).unwrap();
        assert_eq!(file.read_proofs().unwrap(), Some(proofs));
        let bytes = keys.read_file(&file.path).unwrap().unwrap();
        for offset in 0..bytes.len() {
            let mut corrupt = bytes.clone();
            corrupt[offset] ^= 1;
            for content in [&corrupt, &bytes[..offset]] {
                keys.replace_file(&file.path, content).unwrap();
                assert_eq!(file.read_proofs().unwrap(), None);
            }
        }
    }
}
