//! `pastnet replace-sensor`.

use std::process::ExitCode;

use anstream::println;
use pastnet_admin::Session;
use pastnet_deployment::Deployment;

use crate::arguments::DeploymentArgument;

/// Continue a sensor's site under a new device with new keys
///
/// The old device is retired: only its earlier readings can still verify. If it was stolen, also
/// declare it.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  pastnet replace-sensor --id sensor-12 --new-id sensor-12b")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The device that is taken out of service
    #[arg(long, value_name = "ID")]
    id: String,
    /// The new device
    #[arg(long, value_name = "ID")]
    new_id: String,
    /// The new device is a logger that reads the old one's register, so the counter's total has no gap
    #[arg(long)]
    same_register: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let session = Session::open(&Deployment::open(&arguments.deployment.directory)?)?;
    session.replace_sensor(&arguments.id, &arguments.new_id, arguments.same_register)?;
    println!(
        "Sensor {} continues the site of {}.",
        arguments.new_id, arguments.id
    );
    Ok(ExitCode::SUCCESS)
}
