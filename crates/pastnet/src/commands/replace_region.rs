//! `pastnet replace-region`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use anyhow::Result;
use clap::ArgGroup;
use pastnet_admin::{Loss, RecoveryOptions, RegionStep, Session};
use pastnet_deployment::import::{ColumnNames, ImportTable, Surroundings, TableKind};
use pastnet_deployment::time::TypedTime;
use pastnet_deployment::{Deployment, StationSpec, compute_distance_km};
use pastnet_evidence::{Coordinates, Registry, Station};

use crate::archive_location::find_recovery_archive;
use crate::arguments::{DeploymentArgument, parse_duration, parse_reason};
use crate::confirmation::require_confirmation;

const EXAMPLES: &str = "\
Examples:
  pastnet replace-region --center 44.5,-114.3 --radius-km 30 --reason 'Ridge fire' --dry-run
  pastnet replace-region --region north --spares-file spares.csv --reason 'Ridge fire'
  pastnet replace-region --lost ridge pass lake --reason 'Flood' --yes";

/// Replace all stations that a fire or a flood has destroyed, in every cell
///
/// It recovers each cell that has lost its quorum, and then replaces the other members and the
/// relays. A member's successor is a spare, or runs on the host of a relay that holds no slot, or else
/// has the lost station's place. Needs the root and authority keys. Prints each lost station's id with
/// its successor's. To resume it, run it again with the same reason.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group(ArgGroup::new("loss").required(true).args(["lost", "region", "center"])))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The stations that will not return
    #[arg(long, value_name = "ID", num_args = 1..)]
    lost: Vec<String>,
    /// The stations of this region that do not answer
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// The stations around this point that do not answer
    #[arg(long, value_name = "LATITUDE,LONGITUDE", requires = "radius_km", allow_hyphen_values = true, value_parser = parse_coordinates)]
    center: Option<Coordinates>,
    /// The radius around --center
    #[arg(long, value_name = "KM", requires = "center")]
    radius_km: Option<f64>,
    /// Table of new stations, with the columns of --stations-file
    #[arg(long, value_name = "FILE")]
    spares_file: Option<PathBuf>,
    /// Why; shown by `pastnet log`, and in exhibits of a recovered cell
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: String,
    /// As for `recover-cell`
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// As for `recover-cell`
    #[arg(long, value_name = "TIME")]
    last_running: Option<TypedTime>,
    /// How long to wait while no cell is ready for its next replacement
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = parse_duration)]
    timeout: Duration,
    /// Only print the plan
    #[arg(long)]
    dry_run: bool,
    /// State that the lost stations' disks are erased or destroyed. The readings of a recovered cell's outage
    /// verify only then, because those disks could forge them
    #[arg(long)]
    disks_destroyed: bool,
    /// Skip the confirmation
    #[arg(long)]
    yes: bool,
}

fn parse_coordinates(text: &str) -> Result<Coordinates, String> {
    let parse_degrees =
        |text: &str, max: f64| text.trim().parse::<f64>().ok().filter(|it| it.abs() <= max);
    (text.split_once(','))
        .and_then(|(latitude, longitude)| {
            Some(Coordinates {
                latitude: parse_degrees(latitude, 90.0)?,
                longitude: parse_degrees(longitude, 180.0)?,
            })
        })
        .ok_or_else(|| "expected decimal degrees, such as 44.5,-114.3".to_owned())
}

fn read_spares(path: &Path, registry: &Registry) -> Result<Vec<StationSpec>> {
    let table = ImportTable::read(path, TableKind::Stations, &ColumnNames::default())?;
    eprintln!("{}", table.describe_columns());
    let stations = registry
        .list_stations()
        .map(|it| (it.name.as_str(), it.coordinates));
    table.read_stations(&Surroundings {
        stations: Some(stations.collect()),
        ..Surroundings::default()
    })
}

fn print_step(step: &RegionStep) {
    let action = match (step.cell, step.is_recovery) {
        (Some(cell), true) => format!("recover cell {cell}"),
        (Some(cell), false) => format!("replace in cell {cell}"),
        (None, _) => "replace".to_owned(),
    };
    for (successor, host_name) in &step.successors {
        let location = match (&successor.name, host_name) {
            (Some(name), _) => format!("by the spare {name}"),
            (None, Some(name)) => format!("on the host of {name}"),
            (None, None) => "in place".to_owned(),
        };
        eprintln!("{action}: {} {location}", successor.retired_name);
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let mut session = Session::open(&deployment)?;
    session.are_disks_destroyed = arguments.disks_destroyed;
    let spares = (arguments.spares_file.as_deref())
        .map(|path| read_spares(path, &session.get_registry()))
        .transpose()?;
    let is_inside = |station: &Station| match arguments.center.zip(arguments.radius_km) {
        Some((center, radius_km)) => {
            (station.coordinates).is_some_and(|it| compute_distance_km(it, center) <= radius_km)
        }
        None => Some(&station.region) == arguments.region.as_ref(),
    };
    let loss = match arguments.lost.is_empty() {
        true => Loss::Area(&is_inside),
        false => Loss::Named(&arguments.lost),
    };
    let steps = session.plan_region(loss, spares.unwrap_or_default(), &arguments.reason)?;
    steps.iter().for_each(print_step);
    if steps.is_empty() {
        eprintln!("No lost station is left to replace.");
    }
    if steps.is_empty() || arguments.dry_run {
        return Ok(ExitCode::SUCCESS);
    }
    let has_recovery = steps.iter().any(|step| step.is_recovery);
    let archive = (has_recovery.then(|| find_recovery_archive(&deployment, arguments.archive)))
        .transpose()?
        .flatten();
    let question = match has_recovery {
        true => {
            "Retire these stations permanently, and give up the proof that the recovered cells' history is complete?"
        }
        false => "Retire these stations permanently?",
    };
    require_confirmation(question, arguments.yes)?;
    let recovery_options = RecoveryOptions {
        archive_location: archive.as_deref(),
        allows_amendment: false,
        last_running: arguments.last_running,
    };
    let print_names = |retired: &str, successor: &str| println!("{retired}\t{successor}");
    session.replace_region(
        steps,
        &arguments.reason,
        (arguments.timeout, recovery_options),
        print_names,
    )?;
    eprintln!("Run `pastnet export-station` for each successor that is for another host.");
    if has_recovery {
        eprintln!(
            "Once they run, `pastnet restore` gives the recovered cells what the archive holds."
        );
    }
    Ok(ExitCode::SUCCESS)
}
