//! The certificates and seals that replacements have taken from a disk.
//!
//! The disk is stale while it has this file. If it has lost nothing else, it is intact again as soon as
//! it holds an equivalent of each. A mark in the keys directory shows a loss or rollback of the file.

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_evidence::encoding::{decode_versioned, encode_value, encode_versioned};
use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{Hash, LeafRef, hash_leaf};
use pastnet_protocol::{CellId, ReadingRef};
use pastnet_storage::{FileSystem, Leaf};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::store::{Store, seals};

const FILE_NAME: &str = "voided";
const FILE_VERSION: u8 = 1;
/// The decoding budget of a lookup of one sensor's sealed readings.
const LOOKUP_BUDGET_BYTES: usize = 16 << 20;

/// The numbers of seal ids and of leaves that were durably in the file, and the hash of those.
type Mark = (usize, usize, Hash);

#[derive(Default, Serialize, Deserialize)]
pub struct VoidedProofs {
    pub seal_ids: Vec<SegmentId>,
    /// Leaves of the readings, each with the receive time that its certificate had.
    pub leaves: Vec<Vec<u8>>,
}

impl VoidedProofs {
    pub fn is_empty(&self) -> bool {
        self.seal_ids.is_empty() && self.leaves.is_empty()
    }

    /// Returns the mark of the first `seal_count` seal ids and `leaf_count` leaves, or `None` if there are fewer.
    fn encode_mark(&self, seal_count: usize, leaf_count: usize) -> Option<Vec<u8>> {
        let prefix = (
            self.seal_ids.get(..seal_count)?,
            self.leaves.get(..leaf_count)?,
        );
        let mark: Mark = (seal_count, leaf_count, hash_leaf(&encode_value(&prefix)));
        Some(encode_versioned(FILE_VERSION, &mark))
    }

    /// Returns true if the proofs start with those of `mark_bytes`. A crash can leave further ones.
    fn covers_mark(&self, mark_bytes: &[u8]) -> bool {
        decode_versioned::<Mark>(FILE_VERSION, mark_bytes)
            .and_then(|(seal_count, leaf_count, _)| self.encode_mark(seal_count, leaf_count))
            .is_some_and(|expected| expected == mark_bytes)
    }
}

/// Returns true if `store` holds a certificate or seal of each reading of `leaf` that is not later than its time.
pub fn holds_certificates(store: &Store, leaf: &[u8]) -> bool {
    let Ok(leaf) = LeafRef::parse(leaf) else {
        return false;
    };
    let Some(series) = store.ledger().get_series(leaf.sensor()) else {
        return false;
    };
    let (series, quorum) = (series.view_all_rows(), store.ledger().rules().quorum);
    let mut times: BTreeMap<ReadingRef<'_>, u32> = leaf.iter().collect();
    times.retain(|reading, time_s| {
        let row = series.find_unsealed_row(*reading);
        (row.and_then(|row| row.get_sealable_time(quorum))).is_none_or(|held_s| held_s > *time_s)
    });
    let timestamps_ms = times.keys().map(|reading| reading.timestamp_ms);
    let find_leaves = |range| (store.segments()).find_leaves_cached(range, LOOKUP_BUDGET_BYTES);
    let lookup = SensorRange::from_timestamps(leaf.sensor(), timestamps_ms).map(find_leaves);
    let (page, _) = lookup.and_then(|page| page.ok()).unwrap_or_default();
    for (reading, sealed_s) in page.sealed.iter().flat_map(Leaf::list_entries) {
        if times
            .get(&reading)
            .is_some_and(|time_s| sealed_s <= *time_s)
        {
            times.remove(&reading);
        }
    }
    times.is_empty()
}

pub struct VoidedProofFile {
    file_system: Arc<dyn FileSystem>,
    /// The keys directory, which holds the [`Mark`].
    keys: Arc<dyn FileSystem>,
    cell: CellId,
    pub proofs: VoidedProofs,
}

impl VoidedProofFile {
    /// Also returns whether the file is unreadable, corrupt or behind its mark, so that the disk may lack anything.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        keys: Arc<dyn FileSystem>,
        cell: CellId,
    ) -> Result<(Self, bool)> {
        let mut file = Self {
            file_system,
            keys,
            cell,
            proofs: VoidedProofs::default(),
        };
        let decode_proofs = |bytes: Vec<u8>| {
            let (encoded, checksum): (_, &Hash) = bytes.split_last_chunk()?;
            decode_versioned(FILE_VERSION, encoded).filter(|_| hash_leaf(encoded) == *checksum)
        };
        let proofs = match file.file_system.read_file(&file.get_path()) {
            Ok(None) => Some(VoidedProofs::default()),
            result => result.ok().flatten().and_then(decode_proofs),
        };
        let is_corrupt = proofs.is_none();
        file.proofs = proofs.unwrap_or_default();
        let mark_bytes = file.keys.read_file(&file.get_mark_name())?;
        let is_damaged =
            is_corrupt || mark_bytes.is_some_and(|bytes| !file.proofs.covers_mark(&bytes));
        if !is_damaged && !file.proofs.is_empty() {
            // A crash can leave proofs beyond the mark, and the file's name not yet durable.
            file.file_system.sync_directory(&file.get_directory())?;
            file.save_mark()?;
        }
        Ok((file, is_damaged))
    }

    /// Durably adds `proofs`.
    pub fn add_proofs(&mut self, proofs: VoidedProofs) -> Result<()> {
        self.proofs.seal_ids.extend(proofs.seal_ids);
        self.proofs.leaves.extend(proofs.leaves);
        let mut bytes = encode_versioned(FILE_VERSION, &self.proofs);
        bytes.extend(hash_leaf(&bytes));
        self.file_system.replace_file(&self.get_path(), &bytes)?;
        self.save_mark()
    }

    fn save_mark(&self) -> Result<()> {
        let mark_bytes =
            (self.proofs).encode_mark(self.proofs.seal_ids.len(), self.proofs.leaves.len());
        Ok((self.keys).replace_file(&self.get_mark_name(), &mark_bytes.unwrap_or_default())?)
    }

    /// Durably removes the mark and then the file, if they exist.
    pub fn remove_file(&mut self) -> Result<()> {
        self.proofs = VoidedProofs::default();
        if self.keys.open_file(&self.get_mark_name())?.is_some() {
            self.keys.remove(&self.get_mark_name())?;
            self.keys.sync_directory("")?;
        }
        let directory = self.get_directory();
        if (self.file_system.list(&directory)?.iter()).any(|name| name == FILE_NAME) {
            self.file_system.remove(&self.get_path())?;
            self.file_system.sync_directory(&directory)?;
        }
        Ok(())
    }

    fn get_path(&self) -> String {
        format!("{}/{FILE_NAME}", self.get_directory())
    }

    fn get_directory(&self) -> String {
        format!("cell-{}", self.cell.0)
    }

    fn get_mark_name(&self) -> String {
        format!("{FILE_NAME}-{}", self.cell.0)
    }
}

/// Counts the proofs that a store holds again, so that each is looked up until then only.
#[derive(Default)]
pub struct Restoration {
    leaf_count: usize,
}

impl Restoration {
    /// Returns true if `store` has lost nothing but voided proofs, and holds an equivalent of each.
    pub fn is_complete(&mut self, store: &Store) -> bool {
        let Some(proofs) = store.get_only_loss() else {
            return false;
        };
        let leaves = proofs.leaves[self.leaf_count..].iter();
        self.leaf_count += (leaves.take_while(|leaf| holds_certificates(store, leaf))).count();
        self.leaf_count == proofs.leaves.len()
            && (proofs.seal_ids.iter()).all(|id| !seals::is_needed(store, id))
    }
}

#[cfg(test)]
mod tests {
    use pastnet_storage::{MemoryFileSystem, PowerLoss};

    use super::*;

    /// The data directory and the keys directory.
    type Directories = [MemoryFileSystem; 2];

    fn open_file(directories: &Directories) -> (VoidedProofFile, bool) {
        let [data, keys] = directories.clone().map(Arc::new);
        VoidedProofFile::open(data, keys, CellId(0)).unwrap()
    }

    fn create_proofs(leaf_byte: u8) -> VoidedProofs {
        VoidedProofs {
            seal_ids: Vec::new(),
            leaves: vec![vec![leaf_byte]],
        }
    }

    #[test]
    fn rollback_of_the_file_is_damage() {
        for is_removed in [false, true] {
            let directories = [0, 1].map(MemoryFileSystem::new);
            let (mut file, _) = open_file(&directories);
            file.add_proofs(create_proofs(1)).unwrap();
            let snapshot = directories[0].take_snapshot();
            if is_removed {
                file.remove_file().unwrap();
            }
            file.add_proofs(create_proofs(2)).unwrap();
            assert!(!open_file(&directories).1);
            directories[0].restore_snapshot(&snapshot);
            assert!(open_file(&directories).1, "{is_removed}");
        }
    }

    #[test]
    fn power_loss_during_any_write_is_no_damage() {
        for failing_index in 0..2 {
            for call_count in 0.. {
                let directories = [call_count, call_count + 1].map(MemoryFileSystem::new);
                let (mut file, _) = open_file(&directories);
                directories[failing_index].fail_calls_after(call_count);
                let result = (file.add_proofs(create_proofs(1)))
                    .and_then(|()| file.add_proofs(create_proofs(2)))
                    .and_then(|()| file.remove_file());
                for directory in &directories {
                    directory.clear_faults();
                    directory.lose_power(PowerLoss::Tear);
                }
                assert!(!open_file(&directories).1, "{failing_index} {call_count}");
                if result.is_ok() {
                    break;
                }
            }
        }
    }
}
