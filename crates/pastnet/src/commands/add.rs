//! `pastnet add`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, ensure};
use clap::ArgGroup;
use pastnet_admin::{Addition, Correction, Session, Update};
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_deployment::import::MAX_LISTED_ROWS;
use pastnet_evidence::{FieldValue, Registry};

use crate::arguments::{DeploymentArgument, TypedTime, parse_reason, resolve_time};
use crate::confirmation::require_confirmation;
use crate::exhibit_list::print_exhibits;
use crate::inventory::InventoryArguments;

const EXAMPLES: &str = "\
Examples:
  pastnet add --sensors-file sensors.csv --dry-run
  pastnet add --sensors-file sensors.csv
  pastnet add --sensors-file sensors.csv --update
  pastnet add --sensors-file typo.csv --update --correct-past --reason 'The unit was mistyped'
  pastnet add --stations 7 --sensors 100
  pastnet add --stations-file relays.csv --relay-only";

/// Add sensors, stations and cells to a deployment, or amend them
///
/// Rows that the deployment already has are skipped, so a table can be imported again. New stations
/// form as many new cells as they fill, and need the root and authority keys. Sensors need only the
/// operator key.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group(ArgGroup::new("source").required(true).multiple(true).args(["stations", "stations_file", "sensors", "sensors_file"])))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Check the input against the local registry and print the plan without writing anything
    #[arg(long)]
    dry_run: bool,
    /// Form no cell from the new stations
    #[arg(long, conflicts_with = "cells")]
    relay_only: bool,
    /// Contact no station; run `pastnet publish` later, which signs the sensors. They get their keys only after that
    #[arg(long)]
    offline: bool,
    /// Amend the existing sensors and stations whose rows have changed, for readings from now on
    #[arg(long, conflicts_with = "offline")]
    update: bool,
    /// Apply each changed field to earlier readings too, back to its last amendment. Needs the root key
    #[arg(long, requires = "update")]
    correct_past: bool,
    /// Correct only the readings from this time on
    #[arg(long = "from", value_name = "TIME", requires = "correct_past")]
    from: Option<TypedTime>,
    /// Give every field of the table to the earlier readings, also where an amendment gave them another value
    #[arg(long, requires = "correct_past")]
    overwrite_amendments: bool,
    /// Amend although ratings, shifts or annotations then lose readings, or a rating or meter change gets another unit
    #[arg(long, requires = "update")]
    keep_records: bool,
    /// Why; it becomes part of the permanent record
    #[arg(long, value_name = "TEXT", requires = "update", default_value = "The table was edited", value_parser = parse_reason)]
    reason: String,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    inventory: InventoryArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let is_online = !arguments.dry_run && !arguments.offline;
    let session = match is_online {
        true => Session::open(&deployment)?,
        false => Session::open_offline(&deployment)?,
    };
    let mut unreachable_cells = Vec::new();
    if is_online {
        unreachable_cells = session
            .refresh_reachable_cells()
            .context("start the stations, or pass --offline")?;
        if !deployment.load_queued_rows()?.is_empty() {
            session.publish_additions()?;
        }
    }
    let registry = session.get_planned_registry()?;
    let mut addition = Addition {
        inventory: arguments.inventory.load(Some(&registry))?,
        cell_count: arguments
            .inventory
            .cells
            .map(usize::from)
            .or(arguments.relay_only.then_some(0)),
        unreachable_cells,
    };
    let from_ms = resolve_time(arguments.from, registry.get_time_zone())?.unwrap_or(0);
    let correction = arguments.correct_past.then_some(Correction {
        from_ms,
        overwrites_amendments: arguments.overwrite_amendments,
    });
    let update = session.extract_update(&mut addition, correction)?;
    session.require_reachable_cells(&addition, &update)?;
    if update.kept_count > 0 {
        eprintln!(
            "{} fields keep the values that they had before an amendment; --overwrite-amendments replaces those too.",
            update.kept_count
        );
    }
    let (existing_count, changed_count) = (update.existing_count, update.differences.len());
    let mut existing_sensors = update.existing_sensors.clone();
    existing_sensors.retain(|sensor| !addition.unreachable_cells.contains(&sensor.cell()));
    let (station_count, sensor_count) = (
        addition.inventory.stations.len(),
        addition.inventory.sensors.len(),
    );
    let is_ineffective = update.kept_count > 0 && changed_count + station_count + sensor_count == 0;
    if !arguments.update {
        report_unapplied_changes(&update)?;
    } else if changed_count > 0 {
        for difference in &update.differences {
            match difference.amended_at_ms.map(format_timestamp) {
                Some(time) => println!("{difference}, only from its amendment at {time}"),
                None => println!("{difference}"),
            }
        }
        let series = update.plan_series(&registry, arguments.keep_records)?;
        for rename in series.list_renames() {
            println!("This renames {rename}, which keeps its ratings and annotations.");
        }
        print_corrected_exhibits(&deployment, &registry, &update);
        match arguments.correct_past {
            true if from_ms == 0 => println!("This describes past and future readings.\n"),
            true => println!(
                "This describes the readings from {} on.\n",
                format_timestamp(from_ms)
            ),
            false => println!(
                "This describes the readings from now on. To include the earlier ones, add \
                 --correct-past --overwrite-amendments, now or later.\n"
            ),
        }
        if !arguments.dry_run {
            require_confirmation("Sign and send it?", arguments.yes)?;
            if !arguments.yes {
                addition.unreachable_cells = session.refresh_reachable_cells()?;
                session.require_reachable_cells(&addition, &update)?;
            }
            session.commit_update(update, arguments.keep_records, &arguments.reason)?;
            // A new device's list must include those that the amendments move to its site.
            session.publish_changes()?;
            // Another machine may have used the next ids during the wait for the attestation.
            if station_count + sensor_count > 0 {
                addition.unreachable_cells = session.refresh_reachable_cells()?;
                session.require_reachable_cells(&addition, &Update::default())?;
            }
        }
    }
    println!(
        "{}\n",
        session.add_to_deployment(addition, arguments.dry_run)?
    );
    if is_online {
        session.publish_additions()?;
        session.complete_sensors(&existing_sensors, None)?;
    }
    ensure!(
        !is_ineffective,
        "nothing was corrected: the table has only present values. Add --overwrite-amendments to give \
         them to the earlier readings, and --from to limit those"
    );
    let verb = if arguments.dry_run {
        "Would add"
    } else {
        "Added"
    };
    println!(
        "{verb} {station_count} stations and {sensor_count} sensors; {existing_count} rows existed already."
    );
    if arguments.update {
        let verb = if arguments.dry_run {
            "Would amend"
        } else {
            "Amended"
        };
        println!("{verb} {changed_count} fields.");
    }
    if arguments.offline && !arguments.dry_run {
        eprintln!("Run `pastnet publish` once the stations are running.");
    }
    Ok(ExitCode::SUCCESS)
}

/// Names the exhibits that cover a corrected time of a sensor, or of the site that it moves to.
fn print_corrected_exhibits(deployment: &Deployment, registry: &Registry, update: &Update) {
    let mut corrected_times_ms = BTreeMap::new();
    for (sensor, from_ms, values) in update.list_corrections() {
        let neighbours = values.iter().flat_map(|value| match value {
            FieldValue::Site(site) => registry.list_site_devices(site),
            _ => Vec::new(),
        });
        for sensor in neighbours.chain([sensor]) {
            let earliest_ms = corrected_times_ms.entry(sensor).or_insert(from_ms);
            *earliest_ms = from_ms.min(*earliest_ms);
        }
    }
    print_exhibits(deployment, |entry| {
        entry.sensors.iter().any(|sensor| {
            (corrected_times_ms.get(&sensor.id))
                .is_some_and(|from_ms| *from_ms < sensor.complete_until_ms)
        })
    });
}

/// Fails if a row contradicts its definition, and warns of new attributes.
fn report_unapplied_changes(update: &Update) -> anyhow::Result<()> {
    let contradictions = update
        .differences
        .iter()
        .filter(|difference| difference.is_contradiction);
    let lines = Vec::from_iter(
        contradictions
            .take(MAX_LISTED_ROWS)
            .map(ToString::to_string),
    );
    ensure!(
        lines.is_empty(),
        "these rows exist with other values; pass --update to amend them:\n{}",
        lines.join("\n")
    );
    if let Some(first) = update.differences.first() {
        tracing::warn!(
            "{} fields need --update to be stored, such as {first}",
            update.differences.len()
        );
    }
    Ok(())
}
