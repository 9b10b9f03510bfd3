//! `pastnet up`

use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use anyhow::Result;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_gateway::get_gateway_url;
use pastnet_supervisor::{Service, start_services};

use crate::arguments::{DeploymentArgument, parse_duration};
use crate::services::ServiceArguments;

/// Start the local stations and the gateway in the background, and wait until they serve
///
/// Running processes are left alone, and nothing restarts by itself. Logs go to the deployment's
/// `run` directory.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pastnet up
  pastnet up --station station-3
  pastnet up --no-gateway")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(flatten)]
    services: ServiceArguments,
    /// How long to wait. A station that only lacks its peers by then causes a warning
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,
    /// Confirm this machine's time to the local stations, as they need after more than 7 days off.
    /// Check the clock first, and never put this option in a start-up script
    #[arg(long)]
    confirm_time: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let registry = deployment.load_registry()?;
    let services: Vec<Service> = arguments
        .services
        .list_services(&deployment, Some(&registry))?;
    if arguments.confirm_time {
        let time_ms = get_wall_time_ms();
        (services.iter()).try_for_each(|service| service.confirm_time(time_ms))?;
        tracing::info!("confirming the time {}", format_timestamp(time_ms));
    }
    let outcome = start_services(&std::env::current_exe()?, &services, arguments.timeout)?;
    if !outcome.catching_up.is_empty() {
        tracing::warn!(
            "still waiting for peers or catching up: {}",
            outcome.catching_up.join(", ")
        );
    }
    if !outcome.awaiting_time.is_empty() {
        tracing::warn!(
            "no acks or signatures until the time is confirmed; check the clock, then run \
             `pastnet confirm-time`: {}",
            outcome.awaiting_time.join(", ")
        );
    }
    let started_count = outcome.children.len();
    println!(
        "Started {started_count} processes; {} were already running.",
        services.len() - started_count
    );
    if arguments.services.includes_gateway() {
        println!("Gateway: {}", get_gateway_url(&deployment));
    }
    Ok(ExitCode::SUCCESS)
}
