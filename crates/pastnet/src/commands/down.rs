//! `pastnet down`

use std::process::ExitCode;

use anstream::println;
use anyhow::Result;
use pastnet_deployment::Deployment;
use pastnet_supervisor::stop_services;

use crate::arguments::DeploymentArgument;
use crate::services::ServiceArguments;

/// Stop the local stations and the gateway
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pastnet down
  pastnet down --station station-3
  pastnet down --only-gateway")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(flatten)]
    services: ServiceArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let services = arguments.services.list_services(&deployment, None)?;
    println!("Stopped {} processes.", stop_services(&services)?);
    Ok(ExitCode::SUCCESS)
}
