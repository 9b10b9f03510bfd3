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
