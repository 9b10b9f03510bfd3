//! One sensor's state in a file of two copies, as in a microcontroller's flash: the new state goes
//! to the unused copy, and the old one is erased once that is durable.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use pastnet_protocol::SensorId;
use pastnet_sensor::{MAX_STATE_BYTES, Sensor};
use zeroize::Zeroizing;

use super::{STATE_SUFFIX, format_file_name, open_secret_file, require_lock};

/// A copy is a 16-bit length and a state, which has its own version and checksum. Copies share no
/// disk page.
const COPY_BYTES: usize = 2 * MAX_STATE_BYTES;

pub(super) struct StateFile {
    file: File,
    path: PathBuf,
    current_copy: usize,
    /// An upper bound on the bytes to erase in the current copy.
    current_length: usize,
}

impl StateFile {
    /// Opens or creates the file of `sensor`, locks it, and returns the newest state in it.
    pub fn open(directory: &Path, sensor: SensorId) -> Result<(Self, Option<Sensor>)> {
        let path = directory.join(format_file_name(sensor, STATE_SUFFIX));
        let mut file = open_secret_file(&path)?;
        require_lock(file.try_lock(), &path, "the sensor is")?;
        let mut bytes = Zeroizing::new(Vec::with_capacity(2 * COPY_BYTES + 1));
        (file.read_to_end(&mut bytes))
            .with_context(|| format!("cannot read {}", path.display()))?;
        let newest = (bytes.chunks(COPY_BYTES).take(2).enumerate())
            .filter_map(|(copy, bytes)| Some((copy, load_copy(bytes, sensor)?)))
            .max_by_key(|(_, state)| state.save_count());
        if newest.is_none() && !bytes.is_empty() {
            bail!(
                "{} holds no intact sensor state of this format version. Issuing the state again \
                 would reuse indices, so replace the sensor",
                path.display()
            );
        }
        let state_file = Self {
            file,
            path,
            current_copy: newest.as_ref().map_or(1, |(copy, _)| *copy),
            current_length: 2 + MAX_STATE_BYTES,
        };
        Ok((state_file, newest.map(|(_, state)| state)))
    }

    /// Durably replaces the state.
    pub fn replace(&mut self, state: &[u8]) -> Result<()> {
        let mut copy = Zeroizing::new([0; 2 + MAX_STATE_BYTES]);
        copy[..2].copy_from_slice(&(state.len() as u16).to_le_bytes());
        copy[2..2 + state.len()].copy_from_slice(state);
        let get_offset = |copy: usize| (copy * COPY_BYTES) as u64;
        let unused_copy = 1 - self.current_copy;
        (self
            .file
            .write_all_at(&copy[..2 + state.len()], get_offset(unused_copy)))
        .and_then(|()| self.file.sync_data())
        .and_then(|()| {
            self.file.write_all_at(
                &[0; 2 + MAX_STATE_BYTES][..self.current_length],
                get_offset(self.current_copy),
            )
        })
        .with_context(|| format!("cannot write {}", self.path.display()))?;
        (self.current_copy, self.current_length) = (unused_copy, 2 + state.len());
        Ok(())
    }
}

fn load_copy(bytes: &[u8], sensor: SensorId) -> Option<Sensor> {
    let (length, rest) = bytes.split_first_chunk()?;
    let state = Sensor::load_state(rest.get(..u16::from_le_bytes(*length).into())?).ok()?;
    (state.config().sensor == sensor).then_some(state)
}
