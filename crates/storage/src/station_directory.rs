//! The directory that one station runs from, which is also its exported bundle.

use std::fmt::Write;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{RootFingerprint, Station};
use pastnet_protocol::StationId;
use pastnet_protocol::lora::Region;
use serde::{Deserialize, Serialize};

use crate::config_files::{
    ConfigFile, Seed, Table, encode_config, encode_key, read_config, read_key_file,
};
use crate::key_files::SIGNER_FILE;
use crate::{FileSystem, OsFileSystem};

const CONFIG_FILE: &str = "station.toml";
const TRANSPORT_KEY_FILE: &str = "transport.key";

/// Addresses to bind instead of those in the registry, for a host behind address translation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenAddresses {
    pub radio: Option<SocketAddr>,
    pub backhaul: Option<SocketAddr>,
    pub metrics: Option<SocketAddr>,
}

/// How a station answers through its LoRa concentrators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoraSettings {
    pub region: Region,
    /// As EIRP: a packet forwarder subtracts its `antenna_gain`. `None` is the region's default.
    pub transmit_power_dbm: Option<u8>,
}

impl LoraSettings {
    /// Returns the transmit power, or an error if the region does not allow it.
    pub fn get_power_dbm(self) -> Result<u8> {
        let power_dbm = self
            .transmit_power_dbm
            .unwrap_or(self.region.get_default_power_dbm());
        let [_, max_power_dbm] = self.region.get_max_powers_dbm();
        ensure!(
            power_dbm <= max_power_dbm,
            "the transmit power is {power_dbm} dBm; {} allows at most {max_power_dbm}",
            self.region.name()
        );
        Ok(power_dbm)
    }

    /// Adds the table `lora` to a file of version 1, which implied EU868.
    pub fn upgrade_table(table: &mut Table) {
        let lora = Table::from_iter([("region".to_owned(), Region::Eu868.name().into())]);
        table.entry("lora").or_insert(lora.into());
    }
}

/// A station's directory and the contents of its `station.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StationDirectory {
    #[serde(skip)]
    directory: PathBuf,
    pub name: String,
    pub station: StationId,
    pub root: RootFingerprint,
    #[serde(default)]
    pub listen: ListenAddresses,
    /// Without it the station transmits nothing through a concentrator.
    pub lora: Option<LoraSettings>,
}

impl ConfigFile for StationDirectory {
    const VERSION: i64 = 2;

    fn upgrade_table(table: &mut Table) {
        LoraSettings::upgrade_table(table);
    }
}

impl StationDirectory {
    /// Reads `station.toml` in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let config = read_config(&directory.join(CONFIG_FILE))?;
        Ok(Self {
            directory,
            ..config
        })
    }

    /// Writes the directory of a new station under `parent`, except the contents of its keys directory.
    pub fn create(
        parent: &Path,
        station: &Station,
        root: RootFingerprint,
        transport_key: &Seed,
        lora: Option<LoraSettings>,
    ) -> Result<Self> {
        let config = Self {
            directory: parent.join(encode_directory_name(&station.name)),
            name: station.name.clone(),
            station: station.id,
            root,
            listen: ListenAddresses::default(),
            lora,
        };
        OsFileSystem::open(config.get_data_directory())?;
        let files = OsFileSystem::open(&config.directory)?;
        files.replace_file(TRANSPORT_KEY_FILE, &encode_key(transport_key))?;
        config.save_config()?;
        Ok(config)
    }

    /// Durably replaces `station.toml`.
    pub fn save_config(&self) -> Result<()> {
        let files = OsFileSystem::open(&self.directory)?;
        Ok(files.replace_file(CONFIG_FILE, &encode_config(self)?)?)
    }

    /// Returns the file that the running station locks.
    pub fn get_lock_path(&self) -> PathBuf {
        self.directory.join("station.lock")
    }

    /// Returns the absolute path of the directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the directory of the signer, the slot secrets and the log's high-water marks.
    pub fn get_keys_directory(&self) -> PathBuf {
        self.directory.join("keys")
    }

    /// Returns the directory of the log and the segments, which peers can restore.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the directory of the files that the data directory gets at the first start. They are
    /// apart from it, because another disk may be mounted there.
    pub fn get_initial_data_directory(&self) -> PathBuf {
        self.directory.join("initial-data")
    }

    /// Durably moves the files of [`Self::get_initial_data_directory`], if any, to the data directory.
    pub fn install_initial_data(&self) -> Result<()> {
        let source = self.get_initial_data_directory();
        if source.try_exists()? {
            copy_directory(&source, &self.get_data_directory())?;
            fs::remove_dir_all(source)?;
        }
        Ok(())
    }

    /// Fails, with the remedy, if the station's signing or transport key is missing.
    pub fn require_keys(&self) -> Result<()> {
        let paths = [
            self.get_keys_directory().join(SIGNER_FILE),
            self.directory.join(TRANSPORT_KEY_FILE),
        ];
        match paths
            .iter()
            .find(|path| matches!(path.try_exists(), Ok(false)))
        {
            Some(path) => anyhow::bail!(
                "{} is missing. Unless a disk is not mounted, the keys are lost: a backup must not hold them. \
                 Run `pastnet replace-station --id {name}`, or `pastnet recover-cell` if fewer than a quorum of its cell have theirs",
                path.display(),
                name = self.name
            ),
            None => Ok(()),
        }
    }

    /// Reads the Ed25519 seed of the station's backhaul connections.
    pub fn load_transport_key(&self) -> Result<Seed> {
        read_key_file(&self.directory.join(TRANSPORT_KEY_FILE))
    }
}

/// Returns `name` with every byte percent-encoded that could have a meaning in a path.
pub fn encode_directory_name(name: &str) -> String {
    let mut encoded = String::new();
    for byte in name.bytes() {
        if byte.is_ascii_alphanumeric() || b"-_".contains(&byte) {
            encoded.push(byte.into());
        } else {
            write!(encoded, "%{byte:02X}").expect("writing to a String cannot fail");
        }
    }
    encoded
}

/// Durably copies the files below `source` to `destination`, and leaves no key in memory.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let context = |path: &Path| format!("cannot read {}", path.display());
    let output = OsFileSystem::open(destination)?;
    for entry in fs::read_dir(source).with_context(|| context(source))? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        if path.is_dir() {
            copy_directory(&path, &destination.join(name))?;
        } else {
            let bytes = zeroize::Zeroizing::new(fs::read(&path).with_context(|| context(&path))?);
            output.replace_file(&name.to_string_lossy(), &bytes)?;
        }
    }
    Ok(())
}
