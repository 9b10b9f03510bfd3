//! `pastnet total`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{ArgGroup, ValueEnum};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::Registry;
use pastnet_exhibit::{
    EvidenceSource, TotalsOptions, Voided, compute_archived_totals, compute_totals_with_history,
    find_archive_extent, refresh_sites, resolve_time_zone,
};
use pastnet_verify::UtcOffsets;
use pastnet_verify::totals::{
    ExceptionKind, Interval, ROLLOVER_ATTRIBUTE, SiteTotals, TotalKind, TotalsRequest, VolumeUnit,
    format_csv, format_exceptions_csv, format_exceptions_json_lines, format_json_lines,
};

use crate::archive_location::open_archived_history;
use crate::arguments::{DeploymentArgument, TimeRangeArguments, TypedTime};
use crate::connection::Connection;
use crate::site_arguments::{ArchiveArguments, SiteArguments};

const EXAMPLES: &str = "\
Examples:
  pastnet total --site weir --variable discharge --from 2027-04-01T00:00:00Z --to 2027-10-01T00:00:00Z --unit m3
  pastnet total --sites-file diversions.csv --variable discharge --unit acre-ft --interval month --time-zone America/Denver
  pastnet total --site pump-7 --variable register --kind counter --unit acre-ft

Only verified readings count. Each holds until the next, for at most 1.5 sample periods; the rest is
a gap, which adds nothing and lowers `coverage`. A replacement counts instead of the device that it
replaced. Other devices of one site add up if each has the attribute `parallel meter` with the value `yes`.
A counter's volume is the difference between readings, also across gaps; the attribute `counter rollover` is its modulus.
Where readings and annotations do not determine it, `total` is the least volume and `total_max` the most.
A gap leaves `total_max` empty. Later readings can change a counter's newest totals; the volume is at least `total_min`.
`prorated` shares a silence between periods by time, so it adds up, but is no measurement.
`assumptions` states what no reading can show. `peak_flow` is in the unit per hour.";

/// An archive whose last checkpoint is older than this is not about to get another.
const MAX_CHECKPOINT_WAIT_MS: u64 = 60_000;
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For each site.
const MAX_SHOWN_EXCEPTIONS: usize = 10;

#[derive(Clone, Copy, ValueEnum)]
enum TotalFormat {
    Csv,
    Jsonl,
}

/// Print the volume that passed sites, from verified readings
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group(ArgGroup::new("selection").required(true).multiple(true)))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(flatten)]
    sites: SiteArguments,
    /// A measured variable, or one that a rating derives
    #[arg(long, value_name = "NAME")]
    variable: String,
    /// `rate` for a volume per time, such as m3/s or cfs, or `counter` for a cumulative volume
    #[arg(long, value_name = "KIND", default_value = "rate")]
    kind: TotalKind,
    #[command(flatten)]
    range: TimeRangeArguments,
    /// m3, l, kL, ML, ft3, CCF, gal, kgal, Mgal, acre-ft or acre-in
    #[arg(long, value_name = "UNIT", default_value = "m3")]
    unit: VolumeUnit,
    /// One row for each `hour`, `day`, `week`, `month` or `year`, instead of one for the whole range
    #[arg(long, visible_alias = "by", value_name = "INTERVAL")]
    interval: Option<Interval>,
    /// Zone of local times and of days and months [default: the deployment's, else UTC]
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<String>,
    #[arg(long, value_name = "FORMAT", default_value = "csv")]
    format: TotalFormat,
    /// Print the unresolved exceptions of a counter, with their readings and bounds, instead of the totals
    #[arg(long)]
    list_exceptions: bool,
    #[command(flatten)]
    source: ArchiveArguments,
    /// Accept an archive that proves the declarations and amendments only until this time
    /// [default: the start of this command]
    #[arg(long, value_name = "TIME", requires = "archive")]
    as_of: Option<TypedTime>,
}

impl Arguments {
    /// Fixes the periods, which end at `default_end_ms` without `--to`.
    fn resolve(
        &self,
        registry: &Registry,
        sites: &[String],
        default_end_ms: u64,
    ) -> Result<(TotalsRequest, UtcOffsets)> {
        let zone_name = self.time_zone.as_deref().or(registry.get_time_zone());
        let zone = resolve_time_zone(registry, zone_name)?;
        let options = TotalsOptions {
            variable: self.variable.clone(),
            kind: self.kind,
            unit: self.unit,
            interval: self.interval,
        };
        let mut range_ms = self.range.get_zoned_range_ms(zone_name)?;
        range_ms.end = self.range.to.map_or(default_end_ms, |_| range_ms.end);
        let request = options.resolve(registry, sites, range_ms, &zone)?;
        let offsets = UtcOffsets::new(&zone, request.get_range_ms());
        Ok((request, offsets))
    }

    /// Returns `result`. If it is an error, a revocation may have voided the only meter of a site, so this
    /// first prints the voided devices.
    async fn explain_error<T>(
        &self,
        result: Result<T>,
        registry: &Registry,
        source: EvidenceSource<'_>,
    ) -> Result<T> {
        if result.is_err()
            && let Err(error) = self.print_voided_sites(registry, source).await
        {
            tracing::debug!("cannot list the voided devices: {error:#}");
        }
        result
    }

    /// Prints the volumes of the sites' voided devices, if the sites have no total.
    async fn print_voided_sites(
        &self,
        registry: &Registry,
        source: EvidenceSource<'_>,
    ) -> Result<()> {
        let zone_name = self.time_zone.as_deref().or(registry.get_time_zone());
        let sites = self.sites.list_names(registry)?;
        let installations_ms = (sites.iter())
            .flat_map(|site| registry.list_void_site_devices(site).into_keys())
            .filter_map(|id| Some(registry.get_void_definition(id)?.1.installed_at_ms));
        let Some(installed_at_ms) = installations_ms.min() else {
            return Ok(());
        };
        let range_ms = self.range.get_zoned_range_ms(zone_name)?;
        let from_ms = self.range.from.map_or(installed_at_ms, |_| range_ms.start);
        let request = TotalsRequest {
            variable: self.variable.clone(),
            kind: self.kind,
            unit: self.unit,
            boundaries_ms: vec![
                from_ms,
                self.range.to.map_or(get_wall_time_ms(), |_| range_ms.end),
            ],
        };
        request.validate()?;
        print_voided(&source.list_voided(&sites, &request).await?);
        Ok(())
    }

    async fn read_archive(&self, location: &str) -> Result<(Vec<SiteTotals>, UtcOffsets)> {
        let started_ms = get_wall_time_ms();
        let (archive, registry, sites, extent) = loop {
            let (archive, registry) = (self
                .source
                .open_archive(location, &self.deployment.directory))
            .await?;
            let source = EvidenceSource::Archive(&archive, &registry);
            let sites = self.sites.list_sites(&registry);
            let sites = self.explain_error(sites, &registry, source).await?;
            let extent = find_archive_extent(&archive, &registry, &sites, &[]).await?;
            // Only a checkpoint from after the start excludes a declaration that preceded the start.
            let is_due = self.as_of.is_none()
                && extent.as_of_ms < started_ms
                && registry.parameters().seal_interval_ms <= MAX_CHECKPOINT_WAIT_MS
                && get_wall_time_ms() < extent.as_of_ms + MAX_CHECKPOINT_WAIT_MS;
            if !is_due {
                break (archive, registry, sites, extent);
            }
            tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
        };
        if let Some(id) = extent.missing_record {
            bail!(
                "the archive lacks record {}, which its last checkpoint lists and which may change these totals",
                hex::encode(id)
            );
        }
        let source = EvidenceSource::Archive(&archive, &registry);
        let periods = self.resolve(&registry, &sites, extent.end_ms);
        let (request, offsets) = self.explain_error(periods, &registry, source).await?;
        let zone_name = self.time_zone.as_deref().or(registry.get_time_zone());
        let required_ms = (self
            .as_of
            .map(|time| time.resolve_ms(zone_name))
            .transpose())
        .map_err(anyhow::Error::msg)?;
        print_voided(&source.list_voided(&sites, &request).await?);
        let totals = compute_archived_totals(&archive, registry, &sites, &request).await?;
        // The pages of the totals are complete until the end of the range, and name the records until then.
        let proven_ms = extent.as_of_ms.max(request.get_range_ms().end);
        let proven = offsets.format_time(proven_ms);
        match required_ms {
            None if extent.as_of_ms == 0 => bail!(
                "the archive's last checkpoint is missing or invalid, so a declaration or amendment after {proven} may be lost; \
                 repair the archive, or accept that with --as-of {proven}"
            ),
            _ if proven_ms < required_ms.unwrap_or(started_ms) => bail!(
                "the archive proves the declarations and amendments only as of {proven}, and a later one would change these totals; \
                 read the stations instead, or accept that with --as-of {proven}"
            ),
            _ => {}
        }
        eprintln!(
            "The archive proves the declarations and amendments as of {proven}. A later one may be missing, and would change these totals. \
             Delayed readings that were not sealed by then are missing, and count as gaps. So do earlier ones that an incomplete copy of the archive lacks: \
             it proves the readings of each time only as of that time's own checkpoint."
        );
        Ok((totals, offsets))
    }

    fn read_stations(&self) -> Result<(Vec<SiteTotals>, UtcOffsets)> {
        let connection = Connection::open(&self.deployment.directory)?;
        let Connection {
            client, runtime, ..
        } = &connection;
        // A new site can be in any cell. Only the cells of the sites' devices must have a quorum.
        let registry = connection.try_refresh_all_cells();
        let (source, sites) = (
            EvidenceSource::Stations(client),
            self.sites.list_sites(&registry),
        );
        let sites = runtime.block_on(self.explain_error(sites, &registry, source))?;
        let registry = runtime.block_on(refresh_sites(client, &sites))?;
        let periods = self.resolve(&registry, &sites, u64::MAX);
        let (request, offsets) =
            runtime.block_on(self.explain_error(periods, &registry, source))?;
        let history = open_archived_history(&connection.deployment, request.get_range_ms());
        let totals = runtime.block_on(compute_totals_with_history(
            client, history, &sites, &request,
        ))?;
        print_voided(&runtime.block_on(source.list_voided(&sites, &request))?);
        Ok((totals, offsets))
    }
}

fn describe_exception(kind: ExceptionKind) -> &'static str {
    match kind {
        ExceptionKind::Blank => {
            "it shows 0 or an impossible value, as a disconnected register does"
        }
        ExceptionKind::Fall => {
            "it falls and does not return within a day. The attribute `counter rollover` explains a rollover, and `pastnet annotate --meter-change` or `--reset-schedule` a restart"
        }
        ExceptionKind::PossibleReset => {
            "it falls and returns as after a reset, which `pastnet annotate --reset-schedule` would explain"
        }
        ExceptionKind::ExcessFlow => "the rise exceeds the maximum flow",
        ExceptionKind::HiddenRollover => {
            "it can have made a further turn, unless `pastnet annotate --max-flow` excludes that"
        }
        ExceptionKind::MeterChange => {
            "the values at a meter change, at an end of an offset, or at a new logger without --same-register, are unknown"
        }
        ExceptionKind::FlowBeforeReset => {
            "the flow between the last reading and the scheduled reset is unknown"
        }
        ExceptionKind::Unstable => {
            "a reading is far from a level that it shows before or after, and either can be false; `pastnet annotate --drop` leaves out the false ones"
        }
        ExceptionKind::Jump => {
            "the change dwarfs its other flow; `pastnet annotate --max-flow` states what the meter can pass"
        }
        ExceptionKind::CutStep => {
            "a period ends between these readings, and nothing shows how the volume divides; a range with both has all of it"
        }
    }
}

fn print_voided(Voided { devices, records }: &Voided) {
    for device in devices {
        eprintln!("Voided by a revocation, and not in the total: {device}.");
    }
    for record in records {
        eprintln!("Voided by a revocation, and without effect: {record}.");
    }
}

/// Explains on stderr the causes of a low coverage that no gap in the rows shows.
fn print_notes(totals: &[SiteTotals], offsets: &UtcOffsets) {
    if let Some(until_ms) = (totals.iter().filter_map(|site| site.incomplete_as_of_ms)).min() {
        eprintln!(
            "The readings are known only until {}. Later time is not covered.",
            offsets.format_time(until_ms)
        );
    }
    for SiteTotals {
        site,
        silent_sensors,
        invalid_moduli,
        whole,
        explanation,
        counter,
        ..
    } in totals
    {
        if !silent_sensors.is_empty() {
            eprintln!(
                "At site {site:?}, {} ms are not covered because one meter has a value while one of {silent_sensors:?} is in \
                 service and has none. If that device is gone, run `pastnet retire`. If it lacks the site's rating, run `pastnet publish`.",
                whole.partial_ms
            );
        }
        for (sensor, text) in invalid_moduli {
            eprintln!(
                "At site {site:?}, the attribute `{ROLLOVER_ATTRIBUTE}` of {sensor:?} is {text:?}; expected digits, such as 1000000. \
                 Its rollovers are exceptions until `pastnet add --update --correct-past` corrects it."
            );
        }
        if explanation.exclusion_loss_ms > whole.excluded_ms {
            eprintln!(
                "At site {site:?}, exclusions leave {} ms uncovered: the {} of `excluded_ms`, and the rest of the \
                 intervals between readings that they touch.",
                explanation.exclusion_loss_ms, whole.excluded_ms
            );
        }
        if let Some(range_ms) = &counter.dependency_ms {
            let end = match range_ms.end {
                u64::MAX => "on, so later readings can change it".to_owned(),
                end_ms => format!("to {}", offsets.format_time(end_ms)),
            };
            eprintln!(
                "At site {site:?}, the total depends on the readings from {} {end}.",
                offsets.format_time(range_ms.start)
            );
        }
        for exception in counter.exceptions.iter().take(MAX_SHOWN_EXCEPTIONS) {
            eprintln!(
                "At site {site:?}, the counter of {:?} goes from {} at {} to {} at {}, which is an exception: {}.",
                exception.sensor,
                exception.from.value,
                offsets.format_time(exception.from.timestamp_ms),
                exception.to.value,
                offsets.format_time(exception.to.timestamp_ms),
                describe_exception(exception.kind)
            );
        }
        if !counter.exceptions.is_empty() {
            eprintln!(
                "At site {site:?}, `total` is only a lower bound where `exception_count` is above 0. `--list-exceptions` prints the \
                 exceptions ({}), and `pastnet annotate` resolves all but `cut_step` with `--accept`, `--drop` or `--estimate`.",
                counter.exceptions.len()
            );
        }
        if whole.can_hide_restart {
            eprintln!(
                "At site {site:?}, `total` is only a lower bound: the register falls or is blank and then returns, as it would after a restart. \
                 `pastnet annotate` excludes a restart with `--accept` or `--drop` for that time, or with a `--max-flow` that cannot refill the register."
            );
        }
        if let Some(minimum) = whole.total_min.as_ref().filter(|_| whole.is_provisional) {
            eprintln!(
                "At site {site:?}, the total is provisional: the last readings may be a glitch, so later ones can change it. The volume is at least {minimum}."
            );
        }
        for estimate in &counter.estimates {
            eprintln!(
                "At site {site:?}, {:?} estimates {} {} from {} to {}, which is not in `total`: {:?}.",
                estimate.author,
                estimate.value,
                estimate.unit,
                offsets.format_time(estimate.range_ms.start),
                offsets.format_time(estimate.range_ms.end),
                estimate.reason
            );
        }
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    pastnet_verify::progress::enable_progress();
    let (totals, offsets) = match &arguments.source.archive {
        Some(location) => {
            tokio::runtime::Runtime::new()?.block_on(arguments.read_archive(location))?
        }
        None => arguments.read_stations()?,
    };
    print_notes(&totals, &offsets);
    let text = match (arguments.format, arguments.list_exceptions) {
        (TotalFormat::Csv, false) => format_csv(&totals, &offsets),
        (TotalFormat::Jsonl, false) => format_json_lines(&totals, &offsets),
        (TotalFormat::Csv, true) => format_exceptions_csv(&totals, &offsets),
        (TotalFormat::Jsonl, true) => format_exceptions_json_lines(&totals, &offsets),
    };
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}
