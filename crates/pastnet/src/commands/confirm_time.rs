//! `pastnet confirm-time`

use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use anyhow::{Result, ensure};
use pastnet_admin::Session;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::get_wall_time_ms;

use crate::arguments::{DeploymentArgument, parse_duration};

/// Confirm this machine's time to cells that were off for more than 7 days
///
/// Such a cell stores frames, but acks and signs nothing, because its clocks may be wrong. Check this
/// machine's clock first: the stations irreversibly erase their keys for all earlier times. It needs
/// the operator key. A station whose clock differs by more than 10 minutes refuses.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  pastnet confirm-time")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// How long to wait for the stations
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
    timeout: Duration,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let session = Session::open(&Deployment::open(&arguments.deployment.directory)?)?;
    session.try_refresh_all_cells();
    let time_ms = get_wall_time_ms();
    let report = session.confirm_time(time_ms, arguments.timeout)?;
    for failure in &report.failures {
        tracing::warn!("{failure}");
    }
    println!(
        "Confirmed {} to {} stations.",
        format_timestamp(time_ms),
        report.confirmed_count
    );
    ensure!(
        report.unconfirmed_cells.is_empty(),
        "too few stations accepted the time in {}; start them or correct their clocks, and repeat \
         the command",
        report.unconfirmed_cells.join(", ")
    );
    Ok(ExitCode::SUCCESS)
}
