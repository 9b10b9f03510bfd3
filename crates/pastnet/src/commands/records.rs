//! `pastnet records`.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use pastnet_evidence::Registry;
use pastnet_evidence::read::SensorRange;
use pastnet_exhibit::{
    ExhibitEntry, ForeignContent, RecordsRequest, export_exhibit_records, export_listed_records,
    export_records,
};
use pastnet_verify::{read_header, read_registry};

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
    /// Include what the proof cannot withhold about other sites and, before `pastnet migrate`, about all stations
    #[arg(long, visible_alias = "disclose")]
    disclose_locations: bool,
}

/// Returns the request for `exhibit`, and its entry in the list unless it is a path.
fn resolve_exhibit(
    connection: &Connection,
    registry: &Registry,
    exhibit: &str,
) -> Result<(RecordsRequest, Option<ExhibitEntry>)> {
    if Path::new(exhibit).exists() {
        let header = read_header(exhibit.as_ref())?;
        ensure!(
            (header.ranges.iter()).all(|it| registry.was_sensor_defined(it.sensor)),
            "the exhibit has a sensor that is not in this deployment's registry"
        );
        let request = RecordsRequest {
            sensors: header.list_sensors(),
            site_ids: header
                .list_site_ids(&read_registry(exhibit.as_ref(), registry.fingerprint())?),
            ..RecordsRequest::default()
        };
        return Ok((request, None));
    }
    let entry = open_exhibit_list(&connection.deployment).find_entry(exhibit)?;
    let entry = entry.with_context(|| {
        format!("{exhibit:?} is neither a path nor an id in `pastnet exhibit --list`")
    })?;
    Ok((entry.create_records_request(registry), Some(entry)))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let registry = connection.try_refresh_all_cells();
    let (mut request, entry) = match &arguments.exhibit {
        Some(exhibit) => resolve_exhibit(&connection, &registry, exhibit)?,
        None => (RecordsRequest::default(), None),
    };
    let sites = arguments.sites.list_sites(&registry)?;
    let registry = connection.refresh_selection(&arguments.sensors, &sites)?;
    let named = list_named_sensors(&registry, &arguments.sensors)?.into_iter();
    let ranges = Vec::from_iter(named.map(|id| SensorRange::new(id, 0, u64::MAX)));
    request.add_selection(&registry, &ranges, &sites);
    request.may_disclose = arguments.disclose_locations;
    let client = &connection.client;
    let export_file = async |request: &RecordsRequest| match (&entry, &arguments.exhibit) {
        (Some(entry), _) => export_listed_records(client, entry, request).await,
        (None, Some(path)) => export_exhibit_records(client, path.as_ref(), request).await,
        (None, None) => export_records(client, request).await,
    };
    let file = match connection.runtime.block_on(export_file(&request)) {
        // The exhibit of a single sensor needs no record of its site's other devices.
        Err(error) if error.is::<ForeignContent>() && sites.is_empty() => {
            request.omits_site_devices = true;
            let file = connection.runtime.block_on(export_file(&request))?;
            tracing::warn!(
                "the file leaves out the other devices of the site, so it serves no exhibit of a whole site; \
                 with them, {error}"
            );
            file
        }
        result => result?,
    };
    let bytes = file.encode();
    match &arguments.output {
        Some(path) => {
            fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))?
        }
        None => io::stdout().write_all(&bytes)?,
    }
    Ok(ExitCode::SUCCESS)
}
