//! `pastnet station`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use pastnet_deployment::{Deployment, StationDirectory};

use crate::arguments::DeploymentArgument;

/// Run one station in the foreground, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pastnet station --id station-3
  pastnet station --directory /var/lib/pastnet/station-3")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Station of the deployment
    #[arg(long, required_unless_present = "bundle")]
    id: Option<String>,
    /// Station bundle, which needs no deployment directory
    #[arg(long = "directory", value_name = "DIR", conflicts_with = "id")]
    bundle: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let directory = match arguments.bundle {
        Some(bundle) => StationDirectory::open(&bundle)?,
        None => Deployment::open(&arguments.deployment.directory)?
            .open_station(&arguments.id.unwrap_or_default())?,
    };
    pastnet_station::run_station(&directory)?;
    Ok(ExitCode::SUCCESS)
}
