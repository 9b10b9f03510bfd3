//! The high-water marks in the keys directory, by which a restored data directory shows as stale.
//!
//! `marks` is replaced when a flag changes. `marks.recent` is overwritten and synced after every commit.
//! A mark is thus never ahead of its log, and never behind a record that the station has confirmed.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::{Hash, hash_leaf};
use pastnet_protocol::CellId;
use pastnet_storage::{File, FileSystem, Log};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::keys::create_key_file_error;
use crate::packed::{iterate_items, push_item};

const DURABLE_FILE: &str = "marks";
const RECENT_FILE: &str = "marks.recent";
/// A power loss can tear a longer write, so longer marks are saved in [`DURABLE_FILE`].
const SECTOR_BYTES: usize = 512;
const MARKS_VERSION: u8 = 1;
/// More records than any copy of a log can hold beyond its mark.
const SEQUENCE_GAP: u64 = 1 << 32;

/// How many records each log of the data directory is known to have committed.
#[derive(Default, Serialize, Deserialize)]
struct Marks {
    registry_sequence: u64,
    slots: BTreeMap<CellId, SlotMark>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SlotMark {
    pub sequence: u64,
    /// Set when the disk is found stale, and cleared only by a completed catch-up.
    pub is_stale: bool,
    /// Set by the first completed catch-up.
    pub has_served: bool,
}

/// A handle to the marks, which each log of the station holds. Every sequence passed in must be committed.
#[derive(Clone)]
pub(crate) struct MarkStore(Arc<Mutex<MarkFiles>>);

struct MarkFiles {
    file_system: Arc<dyn FileSystem>,
    recent_file: Box<dyn File>,
    /// The contents of [`DURABLE_FILE`].
    durable_bytes: Vec<u8>,
    marks: Marks,
}

impl MarkStore {
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let durable_bytes = (file_system.read_file(DURABLE_FILE)?)
            .unwrap_or_else(|| encode_versioned(MARKS_VERSION, &Marks::default()));
        let durable = decode_versioned(MARKS_VERSION, &durable_bytes).ok_or_else(|| {
            create_key_file_error(DURABLE_FILE, "it is malformed or has another version")
        })?;
        let recent_file = match file_system.open_file(RECENT_FILE)? {
            Some(file) => file,
            None => {
                let file = file_system.create_file(RECENT_FILE)?;
                file_system.sync_directory("")?;
                file
            }
        };
        let bytes = recent_file.read_range(0, recent_file.get_length()? as usize)?;
        // `checksum` differs if `RECENT_FILE` is torn, or older than `DURABLE_FILE`.
        let recent = bytes.split_first_chunk().and_then(|(checksum, items)| {
            let encoded = iterate_items(items).next()?;
            decode_versioned(MARKS_VERSION, encoded)
                .filter(|_| compute_checksum(&durable_bytes, encoded) == *checksum)
        });
        let mut files = MarkFiles {
            file_system,
            recent_file,
            durable_bytes,
            marks: recent.unwrap_or(durable),
        };
        // A crashed process may have left marks that are readable but not durable.
        files.file_system.sync_directory("")?;
        files.save_sequences()?;
        Ok(Self(Arc::new(Mutex::new(files))))
    }

    pub fn get_registry_sequence(&self) -> u64 {
        self.lock_files().marks.registry_sequence
    }

    pub fn get_slot_mark(&self, cell: CellId) -> Option<SlotMark> {
        self.lock_files().marks.slots.get(&cell).copied()
    }

    /// Durably records the `sequence` of the log of `cell`, or else of the registry. Call it
    /// before anything that depends on the committed records is sent.
    pub fn record_commit(&self, cell: Option<CellId>, sequence: u64) -> Result<()> {
        let files = &mut *self.lock_files();
        let recorded = match cell {
            Some(cell) => &mut files.marks.slots.entry(cell).or_default().sequence,
            None => &mut files.marks.registry_sequence,
        };
        if std::mem::replace(recorded, sequence) != sequence {
            files.save_sequences()?;
        }
        Ok(())
    }

    /// Changes the mark of `cell` durably.
    pub fn update_slot_mark(&self, cell: CellId, update: impl FnOnce(&mut SlotMark)) -> Result<()> {
        let mut files = self.lock_files();
        update(files.marks.slots.entry(cell).or_default());
        files.save_durably()
    }

    /// Durably marks as stale the slots in `cells` and all that have a mark.
    pub fn mark_all_stale(&self, mut cells: Vec<CellId>) -> Result<()> {
        cells.extend(self.lock_files().marks.slots.keys());
        (cells.into_iter())
            .try_for_each(|cell| self.update_slot_mark(cell, |mark| mark.is_stale = true))
    }

    fn lock_files(&self) -> MutexGuard<'_, MarkFiles> {
        (self.0.lock()).expect("only the station's thread holds the marks")
    }
}

impl MarkFiles {
    fn save_sequences(&mut self) -> Result<()> {
        let bytes = self.encode_recent();
        if bytes.len() > SECTOR_BYTES {
            return self.save_durably();
        }
        self.recent_file.write_at(0, &bytes)?;
        Ok(self.recent_file.sync()?)
    }

    fn save_durably(&mut self) -> Result<()> {
        let bytes = encode_versioned(MARKS_VERSION, &self.marks);
        if bytes != self.durable_bytes {
            self.file_system.replace_file(DURABLE_FILE, &bytes)?;
            self.durable_bytes = bytes;
        }
        Ok(())
    }

    fn encode_recent(&self) -> Vec<u8> {
        let encoded = encode_versioned(MARKS_VERSION, &self.marks);
        let mut bytes = compute_checksum(&self.durable_bytes, &encoded).to_vec();
        push_item(&mut bytes, &encoded);
        // Pad to `SECTOR_BYTES`: a change of the file's length would not be atomic with the write.
        bytes.resize(bytes.len().max(SECTOR_BYTES), 0);
        bytes
    }
}

/// Continues a `log` that is shorter than `mark_sequence` after it, so that every earlier copy of the
/// log stays shorter than all later marks. The log counts as damaged until its present files are removed.
pub(crate) fn skip_lost_sequences(log: &mut Log, mark_sequence: u64) -> Result<()> {
    if log.sequence() < mark_sequence {
        log.rotate_to_sequence(mark_sequence + SEQUENCE_GAP)?;
    }
    Ok(())
}

/// Covers `durable_bytes` too, because the flags in an older [`RECENT_FILE`] must not override them.
fn compute_checksum(durable_bytes: &[u8], recent_bytes: &[u8]) -> Hash {
    hash_leaf(&[durable_bytes, recent_bytes].concat())
}

#[cfg(test)]
mod tests {
    use pastnet_storage::{MemoryFileSystem, PowerLoss};

    use super::*;

    #[test]
    fn sequence_survives_a_power_loss_during_a_later_commit() {
        for seed in 0..50 {
            let keys = MemoryFileSystem::new(seed);
            let marks = MarkStore::open(Arc::new(keys.clone())).unwrap();
            marks.record_commit(None, 5).unwrap();
            keys.fail_calls_after(1);
            assert!(marks.record_commit(None, 300).is_err());
            keys.clear_faults();
            keys.lose_power(PowerLoss::Tear);
            let marks = MarkStore::open(Arc::new(keys)).unwrap();
            assert!([5, 300].contains(&marks.get_registry_sequence()));
        }
    }
}
