//! `pastnet records`.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use pastnet_exhibit::{
    ExhibitEntry, export_exhibit_records, export_listed_records, export_records,
};
use pastnet_protocol::SensorId;
use pastnet_verify::read_header;

use crate::arguments::DeploymentArgument;
use crate::connection::{Connection, list_named_sensors};
use crate::exhibit_list::open_exhibit_list;
use crate::site_arguments::SiteArguments;

const EXAMPLES: &str = "\
Examples:
  pastnet records january --output records.json
  pastnet records 5c1f09aa-73d2be10-4e8b6c35-d09a41f7 > records.json
  pastnet records --site weir --output records.json

The recipient passes the file to `pastnet verify --records`.";

/// Write the current records for an exhibit, with a quorum's signed as-of time
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group(ArgGroup::new("selection").required(true).multiple(true)))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The exhibit: its directory, its ZIP file, or its id in `pastnet exhibit --list`
    #[arg(value_name = "EXHIBIT", group = "selection")]
    exhibit: Option<String>,
    /// This sensor (repeatable)
    #[arg(long = "sensor", value_name = "ID", group = "selection")]
    sensors: Vec<String>,
    #[command(flatten)]
    sites: SiteArguments,
    /// File to write [default: stdout]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Before `pastnet migrate`: include the locations of other sensors and of all stations
    #[arg(long, visible_alias = "disclose")]
    disclose_locations: bool,
}

/// Returns the sensors of `exhibit`, and its entry in the list unless it is a path.
fn resolve_exhibit(
    connection: &Connection,
    exhibit: &str,
) -> Result<(Vec<SensorId>, Option<ExhibitEntry>)> {
    if Path::new(exhibit).exists() {
        return Ok((read_header(exhibit.as_ref())?.list_sensors(), None));
    }
    let entry = open_exhibit_list(&connection.deployment).find_entry(exhibit)?;
    let entry = entry.with_context(|| {
        format!("{exhibit:?} is neither a path nor an id in `pastnet exhibit --list`")
    })?;
    Ok((entry.list_sensor_ids(), Some(entry)))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let registry = connection.try_refresh_all_cells();
    let (mut sensors, entry) = match &arguments.exhibit {
        Some(exhibit) => resolve_exhibit(&connection, exhibit)?,
        None => (Vec::new(), None),
    };
    ensure!(
        sensors
            .iter()
            .all(|sensor| registry.was_sensor_defined(*sensor)),
        "the exhibit has a sensor that is not in this deployment's registry"
    );
    let sites = arguments.sites.list_sites(&registry)?;
    let registry = connection.refresh_selection(&arguments.sensors, &sites)?;
    sensors.extend(list_named_sensors(&registry, &arguments.sensors)?);
    for site in sites {
        sensors.extend(registry.list_site_sensors(&site));
    }
    let (client, may_disclose) = (&connection.client, arguments.disclose_locations);
    let export = async {
        match (&entry, &arguments.exhibit) {
            (Some(entry), _) => export_listed_records(client, entry, &sensors, may_disclose).await,
            (None, Some(path)) => {
                export_exhibit_records(client, path.as_ref(), &sensors, may_disclose).await
            }
            (None, None) => export_records(client, &sensors, may_disclose).await,
        }
    };
    let bytes = connection.runtime.block_on(export)?.encode();
    match &arguments.output {
        Some(path) => {
            fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))?
        }
        None => io::stdout().write_all(&bytes)?,
    }
    Ok(ExitCode::SUCCESS)
}
