//! `pastnet export-sensor`.

use std::path::PathBuf;
use std::process::ExitCode;

use pastnet_deployment::{Deployment, DeploymentEditor};

use crate::arguments::DeploymentArgument;

/// Write a sensor's initial state, for flashing onto its device
///
/// Each sensor can be exported once. Delete the file after flashing: a copy can forge all of the
/// device's readings. Needs the authority key.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  pastnet export-sensor --id sensor-12 --output sensor-12.state"
)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The sensor to export
    #[arg(long, value_name = "ID")]
    id: String,
    /// A new file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    DeploymentEditor::open(&deployment)?.export_sensor(
        &arguments.id,
        &deployment.load_issuer()?,
        &arguments.output,
    )?;
    println!(
        "Wrote the state of sensor {} to {}.",
        arguments.id,
        arguments.output.display()
    );
    Ok(ExitCode::SUCCESS)
}
