//! The archive that commands use without an `--archive` option.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use pastnet_archive::Archive;
use pastnet_deployment::Deployment;
use pastnet_exhibit::ArchivedHistory;
use pastnet_gateway::Config;

/// Returns the archive of the local gateway's configuration, or `None` if it is disabled or is a
/// directory that does not exist.
pub fn find_gateway_archive(deployment: &Deployment) -> Result<Option<String>> {
    let config = Config::load(&deployment.get_gateway_directory())?;
    let exists = |location: &&str| location.contains("://") || Path::new(location).is_dir();
    Ok(config.get_archive_location().filter(exists).map(From::from))
}

/// Returns the gateway's archive as the source of old readings in `range_ms`, if this machine can open it.
pub fn open_archived_history(
    deployment: &Deployment,
    range_ms: Range<u64>,
) -> Option<ArchivedHistory> {
    let location = find_gateway_archive(deployment).ok()??;
    let archive = Archive::open(&location, deployment.get_root_fingerprint()).ok()?;
    Some(ArchivedHistory::new(archive, range_ms))
}

/// Returns the archive whose seals a recovery keeps valid: `option`, or else that of the local gateway. A
/// configured archive is returned even if it is missing, since its disk may only be unmounted.
pub fn find_recovery_archive(
    deployment: &Deployment,
    option: Option<String>,
) -> Result<Option<String>> {
    if option.is_some() {
        return Ok(option.filter(|location| location != Config::NO_ARCHIVE));
    }
    let directory = deployment.get_gateway_directory();
    let config = Config::load(&directory)?;
    let is_unused_default =
        |location: &Path| location == directory.join(Config::DEFAULT_ARCHIVE) && !location.is_dir();
    let location = config.get_archive_location();
    Ok(location
        .filter(|it| !is_unused_default(Path::new(it)))
        .map(From::from))
}
