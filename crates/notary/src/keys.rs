//! The keys directory: the evolving signing key, the slot secrets and the high-water marks.
//!
//! It is separate from the data directory, so a restored or replaced data disk shows as stale.

use std::sync::Arc;

use pastnet_evidence::{Record, Signer, decode_records, get_key_period, get_period_start_ms};
use pastnet_protocol::{CellId, SlotSecret};
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::{REGISTRY_FILE, SIGNER_FILE, get_slot_file_name};
use zeroize::Zeroizing;

use crate::marks::{MarkFiles, Marks};
use crate::{FatalError, Now, Result};

const SLOT_SECRET_VERSION: u8 = 1;

/// Parses a slot secret file: the version byte, then the secret.
pub fn decode_slot_secret(bytes: &[u8]) -> Option<SlotSecret> {
    Some(SlotSecret(
        bytes
            .strip_prefix(&[SLOT_SECRET_VERSION])?
            .try_into()
            .ok()?,
    ))
}

pub(crate) struct KeyStore {
    file_system: Arc<dyn FileSystem>,
    pub signer: Signer,
    /// A moment at which the true time was at least `wall_ms`.
    trusted_time: Now,
    pub marks: Marks,
    mark_files: MarkFiles,
}

impl KeyStore {
    pub fn open(file_system: Arc<dyn FileSystem>, now: Now) -> Result<Self> {
        let signer = Signer::from_bytes(&read_required(&*file_system, SIGNER_FILE)?)
            .map_err(|error| create_error(SIGNER_FILE, error))?;
        let (mark_files, marks) = MarkFiles::open(file_system.clone())?;
        let trusted_time = Now {
            monotonic_ms: now.monotonic_ms,
            wall_ms: get_period_start_ms(signer.period()),
        };
        Ok(Self {
            file_system,
            signer,
            trusted_time,
            mark_files,
            marks,
        })
    }

    pub fn read_initial_records(&self) -> Result<Vec<Record>> {
        decode_records(&read_required(&*self.file_system, REGISTRY_FILE)?)
            .map_err(|error| create_error(REGISTRY_FILE, error))
    }

    /// Returns `None` if the operator has not installed the secret.
    pub fn read_slot_secret(
        &self,
        cell: CellId,
        slot: u8,
        generation: u16,
    ) -> Result<Option<SlotSecret>> {
        let name = get_slot_file_name(cell, slot, generation);
        let bytes = self.file_system.read_file(&name)?.map(Zeroizing::new);
        bytes
            .map(|bytes| {
                decode_slot_secret(&bytes)
                    .ok_or_else(|| create_error(&name, "expected version 1 and 32 bytes"))
            })
            .transpose()
    }

    /// Makes `marks` durable if they changed. Their sequences must be committed.
    pub fn save_marks(&mut self) -> Result<()> {
        self.mark_files.save_durably(&self.marks)
    }

    /// Records that the log of `cell` has committed `sequence` records. Call it before anything that
    /// depends on them is sent.
    pub fn note_slot_commit(&mut self, cell: CellId, sequence: u64) -> Result<()> {
        let mark = self.marks.slots.entry(cell).or_default();
        if std::mem::replace(&mut mark.sequence, sequence) != sequence {
            self.mark_files.write_recent(&self.marks)?;
        }
        Ok(())
    }

    /// Like [`Self::note_slot_commit`], for the registry's log.
    pub fn note_registry_commit(&mut self, sequence: u64) -> Result<()> {
        if std::mem::replace(&mut self.marks.registry_sequence, sequence) != sequence {
            self.mark_files.write_recent(&self.marks)?;
        }
        Ok(())
    }

    /// Accepts `now` as the true time, because a quorum's clocks agree with it.
    pub fn confirm_time(&mut self, now: Now) -> Result<()> {
        self.trusted_time = now;
        self.evolve_signer(now)
    }

    /// Returns a lower bound on the true time: the last confirmed time plus the time elapsed since.
    pub fn get_trusted_time_ms(&self, now: Now) -> u64 {
        self.trusted_time.wall_ms + (now.monotonic_ms - self.trusted_time.monotonic_ms)
    }

    /// Erases the keys of the periods that have ended by elapsed time since the last confirmed one.
    /// Evolution is irreversible, so it never follows an unconfirmed wall clock.
    pub fn evolve_signer(&mut self, now: Now) -> Result<()> {
        let period = get_key_period(self.get_trusted_time_ms(now));
        if period > self.signer.period() {
            self.signer
                .evolve_to(period)
                .map_err(|error| create_error(SIGNER_FILE, error))?;
            self.file_system
                .replace_secret_file(SIGNER_FILE, &self.signer.to_bytes())?;
        }
        Ok(())
    }
}

fn read_required(file_system: &dyn FileSystem, name: &str) -> Result<Zeroizing<Vec<u8>>> {
    file_system
        .read_file(name)?
        .map(Zeroizing::new)
        .ok_or_else(|| create_error(name, "it does not exist"))
}

fn create_error(name: &str, reason: impl ToString) -> FatalError {
    FatalError::KeyFile {
        name: name.to_owned(),
        reason: reason.to_string(),
    }
}
