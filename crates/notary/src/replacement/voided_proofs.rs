//! The certificates and seals that replacements have taken from a disk.
//!
//! The disk is stale while it has this file. If it has lost nothing else, it is intact again as soon as
//! it holds an equivalent of each.

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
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
    cell: CellId,
    pub proofs: VoidedProofs,
}

impl VoidedProofFile {
    /// Also returns whether the file is unreadable or corrupt, so that the disk may lack anything.
    pub fn open(file_system: Arc<dyn FileSystem>, cell: CellId) -> (Self, bool) {
        let mut file = Self {
            file_system,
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
        let is_damaged = proofs.is_none();
        file.proofs = proofs.unwrap_or_default();
        (file, is_damaged)
    }

    /// Durably adds `proofs`.
    pub fn add_proofs(&mut self, proofs: VoidedProofs) -> Result<()> {
        self.proofs.seal_ids.extend(proofs.seal_ids);
        self.proofs.leaves.extend(proofs.leaves);
        let mut bytes = encode_versioned(FILE_VERSION, &self.proofs);
        bytes.extend(hash_leaf(&bytes));
        Ok(self.file_system.replace_file(&self.get_path(), &bytes)?)
    }

    /// Durably removes the file, if there is one.
    pub fn remove_file(&mut self) -> Result<()> {
        self.proofs = VoidedProofs::default();
        let directory = format!("cell-{}", self.cell.0);
        if (self.file_system.list(&directory)?.iter()).any(|name| name == FILE_NAME) {
            self.file_system.remove(&self.get_path())?;
            self.file_system.sync_directory(&directory)?;
        }
        Ok(())
    }

    fn get_path(&self) -> String {
        format!("cell-{}/{FILE_NAME}", self.cell.0)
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
