//! The archive that commands use without an `--archive` option.

use std::path::Path;

use anyhow::Result;
use pastnet_deployment::Deployment;
use pastnet_gateway::Config;

/// Returns the archive of the local gateway's configuration, or `None` if it is disabled or is a
/// directory that does not exist.
pub fn find_gateway_archive(deployment: &Deployment) -> Result<Option<String>> {
    let config = Config::load(&deployment.get_gateway_directory())?;
    let exists = |location: &&str| location.contains("://") || Path::new(location).is_dir();
    Ok(config.get_archive_location().filter(exists).map(From::from))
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
