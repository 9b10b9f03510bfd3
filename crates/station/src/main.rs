//! `pastnet-station`: one station, without the operator's commands, the gateway or the simulator.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use pastnet_storage::StationDirectory;

/// Run one station in the foreground, until SIGTERM or Ctrl-C
#[derive(Parser)]
#[command(
    name = "pastnet-station",
    version,
    after_help = "\
Example:
  pastnet-station --directory /var/lib/pastnet/station-3

Set PASTNET_LOG to error, warn, info, debug or trace to choose the log level."
)]
struct Arguments {
    /// The station's bundle, from `pastnet export-station`
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

fn main() -> ExitCode {
    pastnet_station::initialize_process();
    let directory = StationDirectory::open(&Arguments::parse().directory);
    match directory.and_then(|directory| pastnet_station::run_station(&directory)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
