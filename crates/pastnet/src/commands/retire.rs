//! `pastnet retire`.

use std::process::ExitCode;

use anstream::println;
use anyhow::Result;
use clap::ArgGroup;
use pastnet_admin::Session;
use pastnet_deployment::Deployment;
use pastnet_evidence::Device;

use crate::arguments::{DeploymentArgument, parse_reason};
use crate::confirmation::require_confirmation;
use crate::declaration::describe_names;

pub const OVERLAY_REMINDER: &str =
    "If it was on a WireGuard overlay, run `generate_overlay.py` without it and restart the hubs.";
const EXAMPLES: &str = "\
Examples:
  pastnet retire --sensor sensor-7 --reason 'The diversion was closed'
  pastnet retire --station relay-2 --reason 'The lease ended' --yes

The ids of the records are printed last. `pastnet withdraw ID` returns a device to service.";

/// End the service of sensors or relays from now on
///
/// A sensor's earlier readings keep their verdicts, also if they arrive later. Its later ones are
/// `unverifiable,retired`. If it was stolen, declare it as well. A station that holds a slot must be
/// replaced instead.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group(ArgGroup::new("device").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// A sensor; can be repeated
    #[arg(long, value_name = "ID", group = "device", allow_hyphen_values = true)]
    sensor: Vec<String>,
    /// A station that only relays; can be repeated
    #[arg(long, value_name = "ID", group = "device")]
    station: Vec<String>,
    /// Why; it becomes part of the permanent record
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: String,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let session = Session::open(&Deployment::open(&arguments.deployment.directory)?)?;
    let find_sensors = || -> Result<Vec<Device>> {
        let sensors = session.find_sensors(&arguments.sensor)?;
        Ok(sensors.into_iter().map(Device::Sensor).collect())
    };
    let (mut devices, description) = if arguments.station.is_empty() {
        (find_sensors()?, describe_names("sensor", &arguments.sensor))
    } else {
        let relays = session.find_relays(&arguments.station)?;
        let unheard = session.list_sensors_heard_only_by(&relays)?;
        if !unheard.is_empty() {
            eprintln!(
                "No other station hears {}.",
                describe_names("sensor", &unheard)
            );
        }
        let devices = Vec::from_iter(relays.into_iter().map(Device::Station));
        (devices, describe_names("station", &arguments.station))
    };
    eprintln!("Ending the service of {description} from now on.");
    require_confirmation("Sign and send it?", arguments.yes)?;
    if !arguments.yes && arguments.station.is_empty() {
        devices = find_sensors()?;
    }
    let records = session.retire_devices(&devices, &arguments.reason)?;
    if records.len() < devices.len() {
        eprintln!(
            "{} had already been retired.",
            devices.len() - records.len()
        );
    }
    if !arguments.station.is_empty() {
        eprintln!("{OVERLAY_REMINDER}");
    }
    records
        .iter()
        .for_each(|record| println!("{}", hex::encode(record.id())));
    Ok(ExitCode::SUCCESS)
}
