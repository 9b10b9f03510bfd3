//! `pastnet exhibit`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Result, bail};
use clap::ArgGroup;
use pastnet_archive::Archive;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Hash, Registry};
use pastnet_exhibit::{
    ExhibitEntry, ExhibitRequest, TokenSource, TotalsOptions, export_archived_exhibit,
    export_exhibit, resolve_time_zone,
};
use pastnet_protocol::SensorId;
use pastnet_verify::totals::{Interval, TotalKind, VolumeUnit};
use pastnet_verify::{Findings, Header};

use crate::archive_location::find_gateway_archive;
use crate::arguments::{DeploymentArgument, TimeRangeArguments};
use crate::connection::{Connection, add_refresh_error, list_named_sensors};
use crate::exhibit_list::{PARTIAL_LIST_NOTICE, describe_exhibit, open_exhibit_list};
use crate::site_arguments::{ArchiveArguments, SiteArguments};

const EXAMPLES: &str = "\
Examples:
  pastnet exhibit --sensor sensor-3 --output sensor-3-exhibit
  pastnet exhibit --sites-file diversions.csv --from 2027-04-01 --to 2027-10-01 \\
      --total discharge --unit acre-ft --interval month --time-zone America/Denver \\
      --case '27CW3041' --preparer 'Basin observatory' --output season
  pastnet exhibit --sensor sensor-3 --archive s3://basin/archive --root FINGERPRINT --output archived
  pastnet exhibit --list";

/// Write readings with their evidence, for offline verification
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group(ArgGroup::new("selection").required(true).multiple(true)))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// This sensor (repeatable)
    #[arg(long = "sensor", value_name = "ID", group = "selection")]
    sensors: Vec<String>,
    #[command(flatten)]
    sites: SiteArguments,
    #[command(flatten)]
    range: TimeRangeArguments,
    /// Directory to create; an existing one must be empty
    #[arg(long, value_name = "DIR", required_unless_present = "list")]
    output: Option<PathBuf>,
    /// Include each site's total volume of this variable
    #[arg(long, value_name = "VARIABLE")]
    total: Option<String>,
    /// What that variable is: `rate`, a volume per time, or `counter`, a cumulative volume
    #[arg(long, value_name = "KIND", default_value = "rate", requires = "total")]
    kind: TotalKind,
    /// Unit of the totals: m3, l, kL, ML, ft3, CCF, gal, kgal, Mgal, acre-ft or acre-in
    #[arg(long, value_name = "UNIT", default_value = "m3", requires = "total")]
    unit: VolumeUnit,
    /// Also give a total for each `hour`, `day`, `week`, `month` or `year`
    #[arg(
        long,
        visible_alias = "by",
        value_name = "INTERVAL",
        requires = "total"
    )]
    interval: Option<Interval>,
    /// Zone of local times, of the report and of days and months [default: the deployment's, else UTC]
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<String>,
    /// Case reference, which the report prints
    #[arg(long = "case", visible_alias = "case-reference", value_name = "TEXT")]
    case_reference: Option<String>,
    /// Who prepared the exhibit, which the report prints
    #[arg(long, value_name = "TEXT")]
    preparer: Option<String>,
    /// Where the other side can obtain the root fingerprint, such as a filing
    #[arg(long, value_name = "TEXT")]
    fingerprint_source: Option<String>,
    /// Where the other side can obtain a verifier
    #[arg(long, value_name = "TEXT")]
    verifier_source: Option<String>,
    #[command(flatten)]
    source: ArchiveArguments,
    /// Archive to take cosignatures and timestamp tokens from [default: the local gateway's archive]
    #[arg(long, value_name = "LOCATION", conflicts_with = "archive")]
    tokens_from: Option<String>,
    /// Include what the proof cannot withhold about other sites and, before `pastnet migrate`, about all stations
    #[arg(long, visible_alias = "disclose")]
    disclose_locations: bool,
    /// Describe the readings as before this `add --correct-past`, which `verify --policy` calls late (repeatable)
    #[arg(long = "omit-correction", value_name = "ID")]
    omitted_corrections: Vec<String>,
    /// Print the exhibits that this deployment directory and its gateway have made
    #[arg(long, group = "selection", conflicts_with_all = ["output", "sensors", "sites", "sites_file"])]
    list: bool,
}

impl Arguments {
    fn find_sensors(&self, registry: &Registry) -> Result<Vec<SensorId>> {
        list_named_sensors(registry, &self.sensors)
    }

    fn find_omitted_corrections(&self, registry: &Registry) -> Result<BTreeSet<Hash>> {
        let find_correction = |prefix: &String| {
            let ids = registry.list_corrections().map(|(record, _)| record.id());
            let has_prefix = |id: &Hash| hex::encode(id).starts_with(&prefix.to_ascii_lowercase());
            match Vec::from_iter(ids.filter(has_prefix))[..] {
                [id] if !prefix.is_empty() => Ok(id),
                _ => bail!(
                    "--omit-correction is {prefix:?}; expected the start of the id of one amendment that corrects the past, from `pastnet log`"
                ),
            }
        };
        self.omitted_corrections
            .iter()
            .map(find_correction)
            .collect()
    }

    fn create_request(&self, registry: &Registry) -> Result<ExhibitRequest> {
        Ok(ExhibitRequest {
            sensors: self.find_sensors(registry)?,
            range_ms: self
                .range
                .get_zoned_range_ms(self.time_zone.as_deref().or(registry.get_time_zone()))?,
            time_zone: resolve_time_zone(registry, self.time_zone.as_deref())?,
            totals: self.total.clone().map(|variable| TotalsOptions {
                variable,
                kind: self.kind,
                unit: self.unit,
                interval: self.interval,
            }),
            header: Header {
                case_reference: self.case_reference.clone().unwrap_or_default(),
                preparer: self.preparer.clone().unwrap_or_default(),
                fingerprint_source: self.fingerprint_source.clone().unwrap_or_default(),
                verifier_source: self.verifier_source.clone().unwrap_or_default(),
                sites: self.sites.list_sites(registry)?,
                ..Header::default()
            },
            may_disclose: self.disclose_locations,
        })
    }

    fn export_from_stations(&self, output: &Path) -> Result<(ExhibitRequest, Findings)> {
        let connection = Connection::open(&self.deployment.directory)?;
        let Connection {
            deployment,
            client,
            runtime,
        } = &connection;
        // Any cell can have a new site, or another sensor with one of the names.
        let mut registry = connection.try_refresh_all_cells();
        if !self.omitted_corrections.is_empty() {
            client.set_omitted_corrections(self.find_omitted_corrections(&registry)?);
            registry = client.get_registry();
        }
        let sites = match self.sites.is_empty() {
            true => Vec::new(),
            false => self.sites.list_sites(&registry)?,
        };
        let refresh_result = connection.refresh_selection(&self.sensors, &sites);
        let request = self.create_request(&client.get_registry());
        let request = add_refresh_error(request, &refresh_result)?;
        refresh_result?;
        let open_archive =
            |location: &str| Archive::open(location, deployment.get_root_fingerprint());
        let archive = match &self.tokens_from {
            Some(location) => Some(open_archive(location)?),
            None => find_gateway_archive(deployment)?
                .filter(|location| location.contains("://") || Path::new(location).is_dir())
                .and_then(|location| {
                    let report_error = |error: &_| {
                        tracing::warn!(
                            "the exhibit omits any cosignatures and timestamp tokens: {error:#}"
                        )
                    };
                    open_archive(&location).inspect_err(report_error).ok()
                }),
        };
        let is_required = self.tokens_from.is_some();
        let tokens = (archive.as_ref()).map(|archive| TokenSource {
            archive,
            is_required,
        });
        let findings = runtime.block_on(export_exhibit(client, tokens, &request, output))?;
        Ok((request, findings))
    }

    async fn export_from_archive(
        &self,
        location: &str,
        output: &Path,
    ) -> Result<(ExhibitRequest, Findings)> {
        let (archive, mut registry) = self
            .source
            .open_archive(location, &self.deployment.directory)
            .await?;
        let omitted_ids = self.find_omitted_corrections(&registry)?;
        Arc::make_mut(&mut registry).set_omitted_corrections(omitted_ids);
        let request = self.create_request(&registry)?;
        let findings = export_archived_exhibit(&archive, registry, &request, output).await?;
        Ok((request, findings))
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    pastnet_verify::progress::enable_progress();
    let open_list = || {
        Deployment::open(&arguments.deployment.directory)
            .map(|deployment| open_exhibit_list(&deployment))
    };
    let Some(output) = &arguments.output else {
        for entry in open_list()?.list_entries()? {
            writeln!(io::stdout(), "{}", describe_exhibit(&entry))?;
        }
        eprintln!("{PARTIAL_LIST_NOTICE}");
        return Ok(ExitCode::SUCCESS);
    };
    let (request, findings) = match &arguments.source.archive {
        Some(location) => tokio::runtime::Runtime::new()?
            .block_on(arguments.export_from_archive(location, output))?,
        None => arguments.export_from_stations(output)?,
    };
    let destination = std::path::absolute(output)?.display().to_string();
    let entry = ExhibitEntry::new(&request.header, &findings, destination, get_wall_time_ms());
    if arguments.source.root.is_none()
        && let Err(error) = open_list().and_then(|list| list.add_entry(&entry, output))
    {
        tracing::warn!(
            "`pastnet declare` may not name this exhibit, and `pastnet replace-station` may void its signatures: {error:#}"
        );
    }
    writeln!(
        io::stdout(),
        "{findings}\nWrote {} rows to {}",
        findings.count_rows(),
        output.display()
    )?;
    eprintln!("`pastnet verify --details FILE` generates the exhibit's charts and calculations.");
    for cause in &findings.completeness_warnings {
        tracing::warn!("a verifier will not accept this exhibit as complete: {cause}");
    }
    let objections = findings.list_missing_proofs();
    if !objections.is_empty() {
        let remedy = match arguments.source.archive {
            Some(_) => {
                ". An exhibit from this archive changes only with its next checkpoint, which a running \
                 gateway takes within 5 minutes of a new record"
            }
            None => "",
        };
        bail!(
            "a verifier will not accept this exhibit alone: {}{remedy}",
            objections.join("; ")
        );
    }
    Ok(ExitCode::SUCCESS)
}
