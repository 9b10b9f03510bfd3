//! `pastnet up`

use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use anyhow::Result;
use pastnet_deployment::Deployment;
use pastnet_station::process::{Service, start_services};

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
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let registry = deployment.load_registry()?;
    let services: Vec<Service> = arguments
        .services
        .list_services(&deployment, Some(&registry))?;
    let outcome = start_services(&std::env::current_exe()?, &services, arguments.timeout)?;
    if !outcome.catching_up.is_empty() {
        tracing::warn!(
            "still waiting for peers or catching up: {}",
            outcome.catching_up.join(", ")
        );
    }
    let started_count = outcome.children.len();
    println!(
        "Started {started_count} processes; {} were already running.",
        services.len() - started_count
    );
    if arguments.services.includes_gateway() {
        println!("Gateway: {}", deployment.get_gateway_url());
    }
    Ok(ExitCode::SUCCESS)
}
