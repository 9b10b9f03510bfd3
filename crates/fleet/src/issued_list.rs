//! The list of the sensors whose states this machine has issued. It holds no secret and lies outside the
//! state directory, so a backup has it.

use std::collections::HashSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pastnet_protocol::SensorId;

/// One id of [`ID_LENGTH`] hexadecimal digits per line. Processes append concurrently.
const FILE_NAME: &str = "issued-sensors";
const ID_LENGTH: usize = 8;

/// The file in one deployment directory.
pub(crate) struct IssuedList {
    directory: PathBuf,
}

impl IssuedList {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
        }
    }

    /// Returns the listed sensors. It skips the line of an interrupted append.
    pub fn load_sensors(&self) -> Result<HashSet<SensorId>> {
        let path = self.directory.join(FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let lines = (bytes.split(|byte| *byte == b'\n')).filter(|line| line.len() == ID_LENGTH);
        let ids = lines.filter_map(|line| u32::from_str_radix(str::from_utf8(line).ok()?, 16).ok());
        Ok(ids.map(SensorId).collect())
    }

    /// Durably appends `sensors`, whose states must be stored or exported: a listed sensor gets no other.
    pub fn add_sensors(&self, sensors: &[SensorId]) -> Result<()> {
        if sensors.is_empty() {
            return Ok(());
        }
        let path = self.directory.join(FILE_NAME);
        // The first line break ends the line of an interrupted append.
        let mut text = "\n".to_owned();
        text.extend(sensors.iter().map(|id| format!("{:0ID_LENGTH$x}\n", id.0)));
        let append_text = || -> io::Result<()> {
            let mut file = OpenOptions::new().append(true).create(true).open(&path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            File::open(&self.directory)?.sync_all()
        };
        append_text().with_context(|| format!("cannot write {}", path.display()))
    }
}
