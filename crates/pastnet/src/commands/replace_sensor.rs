//! `pastnet replace-sensor`.

use std::process::ExitCode;

use anstream::println;
use pastnet_admin::Session;
use pastnet_client::rows::{SAME_REGISTER_ATTRIBUTE, is_attribute};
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
    // A rerun only completes the first replacement, which may have lacked the option.
    let registry = session.get_registry();
    let has_attribute = (registry
        .find_sensor(&arguments.new_id)
        .and_then(|id| registry.get_sensor(id)))
    .is_some_and(|sensor| {
        sensor
            .attributes
            .iter()
            .any(|(name, _)| is_attribute(name, SAME_REGISTER_ATTRIBUTE))
    });
    anyhow::ensure!(
        has_attribute || !arguments.same_register,
        "sensor {:?} was added without --same-register; give it `yes` in a column `{SAME_REGISTER_ATTRIBUTE}` with \
     `pastnet add --sensors-file FILE --update --correct-past`",
        arguments.new_id
    );
    println!(
        "Sensor {} continues the site of {}.",
        arguments.new_id, arguments.id
    );
    Ok(ExitCode::SUCCESS)
}
