//! `pastnet gateway`.

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::Result;
use pastnet_archive::Archive;
use pastnet_deployment::Deployment;
use pastnet_gateway::{Config, run_gateway};

use crate::arguments::DeploymentArgument;

const EXAMPLES: &str = "\
Examples:
  pastnet gateway
  pastnet gateway --listen 127.0.0.1:8080 --cells 0,1,2

TLS, the archive and timestamp authorities are set in gateway/gateway.toml in the deployment
directory, and `pastnet token` issues tokens. See docs/spec/api.md and docs/spec/archive.md.";

/// Serve the HTTP API and the dashboard, and fill the archive, in the foreground
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Run an additional gateway on this address. Any but loopback requires TLS and tokens
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serve only these cells, instead of those of `cells` in gateway.toml or all
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    cells: Option<Vec<u16>>,
    /// Print the API's OpenAPI document and exit
    #[arg(long)]
    print_openapi: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    if arguments.print_openapi {
        anstream::println!("{}", pastnet_gateway::format_openapi_document()?);
        return Ok(ExitCode::SUCCESS);
    }
    super::sensor::disable_huge_page_alignment();
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let mut config = Config::load(&deployment.get_gateway_directory())?;
    config.listen = arguments.listen.or(config.listen);
    config.cells = arguments.cells.unwrap_or(config.cells);
    // `up`, `down` and `status` manage only the gateway that holds the lock.
    let _lock = arguments
        .listen
        .is_none()
        .then(|| pastnet_supervisor::lock_gateway(&deployment))
        .transpose()?;
    pastnet_supervisor::raise_descriptor_limit();
    let runtime = tokio::runtime::Runtime::new()?;
    if let Some(location) = config.get_archive_location() {
        runtime.block_on(Archive::require_conditional_writes(
            location,
            deployment.get_root_fingerprint(),
        ))?;
    }
    let result = runtime.block_on(run_gateway(&deployment, &config));
    // Streamed responses end as incomplete instead of delaying the exit.
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}
