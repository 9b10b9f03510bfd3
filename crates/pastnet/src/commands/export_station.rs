//! `pastnet export-station`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::ensure;
use pastnet_deployment::{Deployment, DeploymentEditor};
use pastnet_supervisor::Service;

use crate::arguments::DeploymentArgument;

const EXAMPLES: &str = "\
Examples:
  pastnet export-station --id station-3 --output /media/usb/station-3
  pastnet station --directory /media/usb/station-3";

/// Move a station's bundle out of the deployment, for installation on its host
///
/// The bundle holds only that station's secrets. No copy stays behind, because a copy of the signing
/// key could sign for past key periods.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The station to export
    #[arg(long, value_name = "ID")]
    id: String,
    /// A new or empty directory
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let editor = DeploymentEditor::open(&deployment)?;
    let station = deployment.open_station(&arguments.id)?;
    let pid = Service::for_station(&deployment, &station, None).find_pid()?;
    ensure!(
        pid.is_none(),
        "station {} is running; stop it first",
        station.name
    );
    editor.export_station(&station, &arguments.output)?;
    println!(
        "Moved station {} to {}.",
        station.name,
        arguments.output.display()
    );
    Ok(ExitCode::SUCCESS)
}
