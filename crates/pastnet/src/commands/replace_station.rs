//! `pastnet replace-station`.

use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use pastnet_admin::{NewStation, ReplacementOptions, Session};
use pastnet_deployment::import::parse_hosts;
use pastnet_deployment::{Deployment, PortAllocator};

use super::retire::OVERLAY_REMINDER;
use crate::arguments::{DeploymentArgument, parse_duration, parse_reason};
use crate::confirmation::require_confirmation;

const EXAMPLES: &str = "\
Examples:
  pastnet replace-station --id station-3 --reason 'lightning strike'
  pastnet replace-station --id ridge --new-id ridge-2 --host 192.0.2.8 --reason 'enclosure opened' --yes
  pastnet replace-station --id lake --at tower --reason 'Lower the fire risk'";

/// Retire a dead or captured station and give its slot to a new one
///
/// Sensors receive the slot's new keys by radio. Declare a captured station first. Needs the root
/// and authority keys. Prints the new station's id last. If interrupted, run it again.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The station to retire
    #[arg(long, value_name = "ID")]
    id: String,
    /// The new station [default: the next free station-N]
    #[arg(long, value_name = "ID")]
    new_id: Option<String>,
    /// The new station's IP address and optional port [default: the retired station's addresses]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_hosts)]
    host: Option<pastnet_deployment::StationAddresses>,
    /// Run the new station beside this one, such as a relay: with its location, and on its host with free ports
    #[arg(long, value_name = "ID")]
    at: Option<String>,
    /// Why the station is replaced; shown by `pastnet log`
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: String,
    /// How long to wait for the cell's previous replacement, and for members that do not answer
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = parse_duration)]
    timeout: Duration,
    /// Do not wait, and fail if the station has a spool. Readings that miss more than f - 1 slots' witnesses never verify
    #[arg(long, conflicts_with = "timeout")]
    no_wait: bool,
    /// State that the retired station's disk is erased or destroyed, also in a later run. Readings that need
    /// the keys of three or more retired stations verify only then
    #[arg(long)]
    disks_destroyed: bool,
    /// Skip the confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut session = Session::open(&Deployment::open(&arguments.deployment.directory)?)?;
    session.are_disks_destroyed = arguments.disks_destroyed;
    if arguments.at.is_some() || session.find_station(&arguments.id).is_err() {
        session.refresh_all_cells(&[])?;
        session.find_station(&arguments.id)?;
    }
    let neighbour = (arguments.at.map(|name| session.find_station(&name))).transpose()?;
    let addresses = match (arguments.host, &neighbour) {
        (None, Some(neighbour)) => {
            Some(PortAllocator::new(&session.get_registry()).allocate_addresses(neighbour)?)
        }
        (addresses, _) => addresses,
    };
    require_confirmation(
        &format!("Retire station {} permanently?", arguments.id),
        arguments.yes,
    )?;
    let new_station = NewStation {
        retired_name: arguments.id,
        name: arguments.new_id,
        addresses,
        location: neighbour.as_ref().map(Into::into),
    };
    let options = ReplacementOptions {
        timeout: arguments.timeout,
        skips_wait: arguments.no_wait,
    };
    let name = session.replace_station(&new_station, &arguments.reason, options)?;
    eprintln!(
        "Station {} is retired. If its successor is for another host, run `pastnet export-station`. {OVERLAY_REMINDER}",
        new_station.retired_name
    );
    println!("{name}");
    Ok(ExitCode::SUCCESS)
}
