//! The key of the public log, in the gateway's directory.

use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use pastnet_archive::Archive;
use pastnet_deployment::{Seed, read_key_file};
use pastnet_evidence::RootFingerprint;
use pastnet_log::LogKey;
use pastnet_log_io::read_log_key;
use pastnet_storage::config_files::encode_key;

const KEY_FILE_NAME: &str = "log.key";

/// Returns the log's key in the gateway's `directory`, and whether this call has generated it. It
/// generates none if `archive` already has a log.
pub async fn load_log_key(
    directory: &Path,
    archive: &Archive,
    fingerprint: RootFingerprint,
) -> Result<(LogKey, bool)> {
    let path = directory.join(KEY_FILE_NAME);
    let mut is_new = false;
    if !path.try_exists()? {
        let stored = read_log_key(&archive.get_log()).await?;
        // Another process on this machine can have started the log since.
        if let Some(key) = stored.filter(|_| !path.exists()) {
            bail!(
                "the archive has the log {}, and {} is missing; copy that file from the gateway that started the log",
                key.get_name(),
                path.display()
            );
        }
        is_new = create_key_file(directory, &path)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    let seed = read_key_file(&path)?;
    Ok((LogKey::from_seed(fingerprint, &seed), is_new))
}

/// Durably writes a new key with mode 0600. Returns false if another process was first.
fn create_key_file(directory: &Path, path: &Path) -> Result<bool> {
    let mut seed = Seed::default();
    getrandom::fill(&mut *seed).map_err(|error| anyhow!("no randomness: {error}"))?;
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&encode_key(&seed))?;
    file.as_file().sync_all()?;
    let is_created = match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => false,
        result => result.map(|_| true)?,
    };
    std::fs::File::open(directory)?.sync_all()?;
    Ok(is_created)
}
