//! `pastnet scenario-station`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;

/// Run one station with the faults and hostile behaviour of a scenario. Only `scenario` calls this
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Arguments {
    /// Station directory
    directory: PathBuf,
    /// Timeline that `scenario` wrote
    timeline: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    pastnet_sim::processes::run_faulty_station(&arguments.directory, &arguments.timeline)?;
    Ok(ExitCode::SUCCESS)
}
