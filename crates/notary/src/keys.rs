//! The keys directory: the evolving signing key, the slot secrets, the key proofs and the high-water marks.
//!
//! It is separate from the data directory, so a restored or replaced data disk shows as stale.

use std::sync::Arc;

use pastnet_evidence::{
    Record, Signer, Tenure, decode_records, get_key_period, get_period_start_ms,
};
use pastnet_protocol::{CellId, SlotSecret};
use pastnet_storage::FileSystem;
use pastnet_storage::config_files::decode_key;
use pastnet_storage::key_files::{
    REGISTRY_FILE, SIGNER_FILE, SLOT_FILE_PREFIX, get_slot_file_name, take_confirmed_time,
};
use zeroize::Zeroizing;

use crate::marks::MarkStore;
use crate::membership_file::MembershipFile;
use crate::replacement::KeyProofFile;
use crate::time_mark::TimeMark;
use crate::{FatalError, Now, Result};

/// An operator's confirmation applies only to a wall clock within this distance of it.
pub const MAX_CONFIRMATION_OFFSET_MS: u64 = 600_000;

pub(crate) struct KeyStore {
    pub file_system: Arc<dyn FileSystem>,
    pub signer: Signer,
    /// The last confirmed time, or else the start of the signing key's period.
    trusted_time: Now,
    time_mark: TimeMark,
    /// False from a start with an implausible clock until the time is confirmed.
    may_evolve: bool,
    pub marks: MarkStore,
}

impl KeyStore {
    pub fn open(file_system: Arc<dyn FileSystem>, now: Now) -> Result<Self> {
        let signer = Signer::from_bytes(&read_required(&*file_system, SIGNER_FILE)?)
            .map_err(|error| create_key_file_error(SIGNER_FILE, error))?;
        let marks = MarkStore::open(file_system.clone())?;
        let wall_ms = get_period_start_ms(signer.period());
        let trusted_time = Now { wall_ms, ..now };
        let mut keys = Self {
            time_mark: TimeMark::open(&*file_system, trusted_time)?,
            file_system,
            signer,
            trusted_time,
            may_evolve: false,
            marks,
        };
        keys.may_evolve = keys.is_clock_plausible(now);
        keys.run_maintenance(now)?;
        Ok(keys)
    }

    pub fn read_initial_records(&self) -> Result<Vec<Record>> {
        decode_records(&read_required(&*self.file_system, REGISTRY_FILE)?)
            .map_err(|error| create_key_file_error(REGISTRY_FILE, error))
    }

    /// See [`MembershipFile::open`].
    pub fn open_membership_file(
        &self,
        initial_records: &[Record],
    ) -> Result<(MembershipFile, Vec<Record>)> {
        MembershipFile::open(self.file_system.clone(), initial_records)
    }

    /// Returns `None` if the operator has not installed the secret.
    pub fn read_slot_secret(&self, cell: CellId, tenure: &Tenure) -> Result<Option<SlotSecret>> {
        let name = get_slot_file_name(cell, tenure.slot, tenure.generation);
        let Some(bytes) = self.file_system.read_file(&name)?.map(Zeroizing::new) else {
            return Ok(None);
        };
        let secret = decode_key(&bytes).map(|key| Some(SlotSecret(*key)));
        secret.ok_or_else(|| create_key_file_error(&name, "expected version 1 and 32 bytes"))
    }

    /// Erases the secret of every slot and generation.
    pub fn erase_slot_secrets(&self) -> Result<()> {
        let names = self.file_system.list("")?.into_iter();
        (names.filter(|name| name.starts_with(SLOT_FILE_PREFIX)))
            .try_for_each(|name| erase_file(&*self.file_system, &name))
    }

    pub fn open_key_proof_file(&self, cell: CellId) -> KeyProofFile {
        KeyProofFile::new(self.file_system.clone(), cell)
    }

    /// Returns a lower bound on the true time that does not depend on the wall clock.
    pub fn get_trusted_time_ms(&self, now: Now) -> u64 {
        self.trusted_time.wall_ms + (now.monotonic_ms - self.trusted_time.monotonic_ms)
    }

    /// Returns true if a quorum's agreement is enough to accept the wall clock.
    pub fn is_clock_plausible(&self, now: Now) -> bool {
        (self.time_mark).is_clock_plausible(now, self.get_trusted_time_ms(now))
    }

    /// Accepts `now` as the true time, because a quorum or an operator has confirmed it.
    pub fn confirm_time(&mut self, now: Now) -> Result<()> {
        (self.time_mark).record_confirmation(now, self.is_clock_plausible(now));
        self.time_mark.save_if_due(&*self.file_system, now)?;
        (self.trusted_time, self.may_evolve) = (now, true);
        self.evolve_signer(now)
    }

    /// Accepts an implausible wall clock if it agrees with `time_ms`, which an operator has
    /// confirmed. Returns false if it does not agree.
    pub fn apply_confirmation(&mut self, time_ms: u64, now: Now) -> Result<bool> {
        let is_agreeing = time_ms.abs_diff(now.wall_ms) <= MAX_CONFIRMATION_OFFSET_MS;
        if is_agreeing && !self.is_clock_plausible(now) {
            tracing::info!(time_ms, "an operator confirmed the time");
            self.confirm_time(now)?;
        }
        Ok(is_agreeing)
    }

    /// Applies a confirmation from the keys directory once, and erases the keys of ended periods.
    pub fn run_maintenance(&mut self, now: Now) -> Result<()> {
        if let Some(time_ms) = take_confirmed_time(&*self.file_system)? {
            self.apply_confirmation(time_ms, now)?;
        }
        self.time_mark.save_if_due(&*self.file_system, now)?;
        self.evolve_signer(now)
    }

    /// Evolution is irreversible, so it follows the trusted time and never an unconfirmed wall clock.
    fn evolve_signer(&mut self, now: Now) -> Result<()> {
        let period = get_key_period(self.get_trusted_time_ms(now));
        if self.may_evolve && period > self.signer.period() {
            (self.signer.evolve_to(period))
                .map_err(|error| create_key_file_error(SIGNER_FILE, error))?;
            self.file_system
                .replace_secret_file(SIGNER_FILE, &self.signer.to_bytes())?;
        }
        Ok(())
    }
}

/// Durably removes the file `name`, if it exists, and overwrites its blocks.
pub(crate) fn erase_file(file_system: &dyn FileSystem, name: &str) -> Result<()> {
    // A file that was overwritten before its removal would stop the station after a crash.
    if let Some(file) = file_system.open_file(name)? {
        file_system.remove(name)?;
        file_system.sync_directory("")?;
        file.write_at(0, &vec![0; file.get_length()? as usize])?;
        file.sync()?;
    }
    Ok(())
}

fn read_required(file_system: &dyn FileSystem, name: &str) -> Result<Zeroizing<Vec<u8>>> {
    let bytes = file_system.read_file(name)?.map(Zeroizing::new);
    bytes.ok_or_else(|| create_key_file_error(name, "it does not exist"))
}

pub(crate) fn create_key_file_error(name: &str, reason: impl ToString) -> FatalError {
    FatalError::KeyFile {
        name: name.to_owned(),
        reason: reason.to_string(),
    }
}
