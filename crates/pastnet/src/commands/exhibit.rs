//! `pastnet exhibit`.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pastnet_archive::Archive;
use pastnet_deployment::Deployment;
use pastnet_evidence::{Registry, RootFingerprint};
use pastnet_exhibit::{Findings, export_archived_exhibit, export_exhibit};
use pastnet_protocol::SensorId;

use crate::archive_location::find_gateway_archive;
use crate::arguments::{DeploymentArgument, TimeRangeArguments};
use crate::connection::{Connection, suggest_sensor};

const EXAMPLES: &str = "\
Examples:
  pastnet exhibit --sensor sensor-3 --output sensor-3-exhibit
  pastnet exhibit --site 01463500 --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z --output january
  pastnet exhibit --sensor sensor-3 --archive s3://basin/archive --root FINGERPRINT --output archived";

/// Write readings with their evidence, for offline verification
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Sensor to include (repeatable)
    #[arg(long = "sensor", value_name = "ID", required_unless_present = "sites")]
    sensors: Vec<String>,
    /// Site whose sensors, past and present, to include (repeatable)
    #[arg(long = "site", value_name = "NAME")]
    sites: Vec<String>,
    #[command(flatten)]
    range: TimeRangeArguments,
    /// Directory to create; an existing one must be empty
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Read this archive (a directory or s3://BUCKET/PREFIX) and contact no station
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// Root fingerprint of the archive, so that no deployment directory is needed
    #[arg(long, value_name = "FINGERPRINT", requires = "archive")]
    root: Option<RootFingerprint>,
    /// Archive to take timestamp tokens from [default: the local gateway's archive directory]
    #[arg(long, value_name = "LOCATION", conflicts_with = "archive")]
    tokens_from: Option<String>,
}

impl Arguments {
    fn find_sensors(&self, registry: &Registry) -> Result<Vec<SensorId>> {
        let mut sensors = Vec::new();
        for name in &self.sensors {
            sensors.push(registry.find_sensor(name).with_context(|| {
                let hint = suggest_sensor(registry, name);
                format!("sensor {name:?} is not in the registry{hint}")
            })?);
        }
        for site in &self.sites {
            let site_sensors = registry.list_site_sensors(site);
            ensure!(
                !site_sensors.is_empty(),
                "site {site:?} is not in the registry"
            );
            sensors.extend(site_sensors);
        }
        Ok(sensors)
    }

    fn export_from_stations(&self, range_ms: Range<u64>) -> Result<Findings> {
        let connection = Connection::open(&self.deployment.directory)?;
        let Connection {
            deployment,
            client,
            runtime,
        } = &connection;
        // A site can have a new device, in any cell, that the local registry lacks.
        if (!self.sites.is_empty() || self.find_sensors(&client.get_registry()).is_err())
            && let Err(error) = connection.refresh_registry()
        {
            tracing::warn!("recently added sensors may be unknown: {error}");
        }
        let sensors = self.find_sensors(&client.get_registry())?;
        // Tokens are optional, so a remote archive is contacted only on request.
        let location = match &self.tokens_from {
            None => find_gateway_archive(deployment)?.filter(|path| Path::new(path).is_dir()),
            location => location.clone(),
        };
        let archive = location
            .map(|location| Archive::open(&location, deployment.get_root_fingerprint()))
            .transpose()?;
        runtime.block_on(export_exhibit(
            client,
            archive.as_ref(),
            &sensors,
            range_ms,
            &self.output,
        ))
    }

    async fn export_from_archive(&self, location: &str, range_ms: Range<u64>) -> Result<Findings> {
        // The deployment may hold declarations that were made after the archive's last update.
        let mut registry = match self.root {
            Some(root) => Registry::new(root),
            None => Deployment::open(&self.deployment.directory)?.load_registry()?,
        };
        let archive = Archive::open(location, registry.fingerprint())?;
        registry.insert_all(
            archive
                .load_registry()
                .await?
                .list_records()
                .cloned()
                .collect(),
        )?;
        let sensors = self.find_sensors(&registry)?;
        export_archived_exhibit(
            &archive,
            Arc::new(registry),
            &sensors,
            range_ms,
            &self.output,
        )
        .await
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let range_ms = arguments.range.get_range_ms()?;
    let findings = match &arguments.archive {
        Some(location) => tokio::runtime::Runtime::new()?
            .block_on(arguments.export_from_archive(location, range_ms))?,
        None => arguments.export_from_stations(range_ms)?,
    };
    writeln!(
        io::stdout(),
        "{findings}\nWrote {} rows to {}",
        findings.count_rows(),
        arguments.output.display()
    )?;
    Ok(ExitCode::SUCCESS)
}
