//! The formats of key files and configuration files.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rand::CryptoRng;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use toml::Table;
use zeroize::Zeroizing;

use crate::{FileSystem, OsFileSystem};

const KEY_FILE_VERSION: u8 = 1;

/// A 32-byte secret.
pub type Seed = Zeroizing<[u8; 32]>;

/// Draws a secret from `rng`.
pub fn generate_seed(rng: &mut impl CryptoRng) -> Seed {
    let mut seed = Seed::default();
    rng.fill_bytes(&mut *seed);
    seed
}

pub fn encode_key(seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
    Zeroizing::new([[KEY_FILE_VERSION].as_slice(), seed].concat())
}

/// Reverses [`encode_key`]. Returns `None` if `bytes` have another version or length.
pub fn decode_key(bytes: &[u8]) -> Option<&[u8; 32]> {
    bytes.strip_prefix(&[KEY_FILE_VERSION])?.try_into().ok()
}

pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a key file: a version byte and a 32-byte secret.
pub fn read_key_file(path: &Path) -> Result<Seed> {
    let bytes = Zeroizing::new(read_file(path)?);
    let seed = decode_key(&bytes).with_context(|| {
        let path = path.display();
        format!("{path} is not a key file of version {KEY_FILE_VERSION}")
    })?;
    Ok(Seed::new(*seed))
}

/// Durably writes a key file with mode 0600. Fails if `path` exists.
pub fn write_key_file(path: &Path, seed: &[u8; 32]) -> Result<()> {
    write_new_file(path, &encode_key(seed))
}

/// Durably writes a file with mode 0600. Fails if `path` exists.
fn write_new_file(path: &Path, bytes: &[u8]) -> Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    let path = std::path::absolute(path)?;
    let (directory, name) = (path.parent())
        .zip(path.file_name().and_then(|name| name.to_str()))
        .with_context(|| format!("{} is not a file name", path.display()))?;
    Ok(OsFileSystem::open(directory)?.replace_file(name, bytes)?)
}

/// A TOML file with a `version` key.
pub trait ConfigFile: Serialize + DeserializeOwned {
    const VERSION: i64 = 1;

    /// Adds to a `table` of version 1 what that version implied.
    fn upgrade_table(_table: &mut Table) {}
}

pub fn encode_config<T: ConfigFile>(config: &T) -> Result<Vec<u8>> {
    Ok(format!("version = {}\n{}", T::VERSION, toml::to_string(config)?).into_bytes())
}

pub fn read_config<T: ConfigFile>(path: &Path) -> Result<T> {
    let bytes = read_file(path)?;
    let parse_config = || -> Result<T> {
        let mut table: Table = toml::from_slice(&bytes)?;
        match table
            .remove("version")
            .and_then(|version| version.as_integer())
        {
            Some(version) if version == T::VERSION => {}
            Some(1) => T::upgrade_table(&mut table),
            version => bail!("version is {version:?}; expected at most {}", T::VERSION),
        }
        Ok(table.try_into()?)
    };
    parse_config().with_context(|| format!("cannot parse {}", path.display()))
}

/// Returns the sorted names in `directory`, or none if it does not exist.
pub fn list_directory(directory: &Path) -> Result<Vec<String>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    Ok(OsFileSystem::open(directory)?.list("")?)
}
