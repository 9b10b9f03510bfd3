//! `pastnet demo`.

use std::process::ExitCode;

use crate::demo::run_demo;

/// Run a small real cluster, steal a sensor, and watch the forgeries fail
///
/// Starts seven stations in a temporary directory, streams real gauge data, kills two stations,
/// forges readings with a stolen sensor's keys, declares the theft, and cleans up. It leaves an
/// exhibit for the verifier in the working directory, or else in the temporary one.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pastnet demo
  pastnet demo --keep")]
pub struct Arguments {
    /// Leave the cluster running, and print the address of its dashboard
    #[arg(long)]
    keep: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    run_demo(arguments.keep)?;
    Ok(ExitCode::SUCCESS)
}
