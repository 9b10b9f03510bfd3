//! `pastnet annotate`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ArgGroup;
use pastnet_client::rows::SeriesFilter;
use pastnet_deployment::Deployment;
use pastnet_evidence::{CounterEffect, Quantity, Registry, Sensor, SeriesEffect, SeriesEntry};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_table::{Annotation, read_annotations};

use crate::arguments::{DecimalArgument, DeploymentArgument, TypedTime};
use crate::counter_arguments::{
    list_counter_units, parse_estimate, parse_max_flow, parse_reset_schedule,
};
use crate::series_record::{SeriesArguments, open_session, submit_entries};

const EXAMPLES: &str = "\
Examples:
  pastnet annotate --site weir --variable stage --from 2027-01-03 --to 2027-01-09 --exclude --reason 'The probe was iced'
  pastnet annotate --site pump --variable volume --from 2027-05-02T10:30 --meter-change --last 81250 --first 0 --reason 'New register'
  pastnet annotate --site pump --variable volume --from 2027-01-01 --max-flow '500 gpm' --reason 'Pump curve'
  pastnet annotate --site pump --variable volume --from 2027-06-01 --to 2027-06-04 --estimate '90000 gal' --reason 'Power bill'
  pastnet annotate --file annotations.xlsx

The ids of the records are printed last. `pastnet withdraw ID` cancels one, and `pastnet log --site ID` lists all.";

/// Flag, exclude or correct a range of a site's readings, or state a fact about its counter
///
/// Raw values and verdicts do not change. Rows gain a qualifier and a corrected value, and totals
/// are given with and without annotations.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group(ArgGroup::new("effect").required(true)))]
#[command(mut_args = |argument| match argument.is_required_set() {
    true => argument.required(false).required_unless_present("file").conflicts_with("file"),
    false => argument,
})]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(flatten)]
    series: Option<SeriesArguments>,
    /// Add this text to the rows' qualifier
    #[arg(long, value_name = "TEXT", group = "effect", requires = "to")]
    flag: Option<String>,
    /// Leave the range out of totals, as a gap
    #[arg(long, group = "effect", requires = "to")]
    exclude: bool,
    /// Add this to the corrected value, in the variable's unit
    #[arg(
        long,
        value_name = "NUMBER",
        group = "effect",
        requires = "to",
        allow_hyphen_values = true
    )]
    offset: Option<Decimal>,
    /// State that a counter's register was exchanged or reset at --from
    #[arg(long, group = "effect", conflicts_with = "to")]
    meter_change: bool,
    /// The highest possible flow through a counter, such as '500 gpm'; a faster rise is an exception
    #[arg(long, value_name = "RATE", group = "effect", value_parser = parse_max_flow)]
    max_flow: Option<Quantity>,
    /// When a counter restarts at 0: daily, 'weekly monday', 'monthly 01' or 'yearly 10-01', then
    /// optionally a time and a UTC offset, as in 'daily 06:00-07:00' [default: midnight in the deployment's zone]
    #[arg(long, value_name = "TEXT", group = "effect")]
    reset_schedule: Option<String>,
    /// Count a counter's exceptions in the range with the volume `accepted` of `total --list-exceptions`
    #[arg(long, group = "effect", requires = "to")]
    accept: bool,
    /// Leave out a counter's readings in the range, so that the difference across them counts
    #[arg(long, group = "effect", requires = "to")]
    drop: bool,
    /// State the volume of a counter's exceptions in the range, such as '90000 gal'; it is shown apart from the total
    #[arg(long, value_name = "VOLUME", group = "effect", requires = "to")]
    estimate: Option<String>,
    /// The device whose counter it concerns, if the site has several
    #[arg(long, value_name = "ID", conflicts_with_all = ["flag", "exclude", "offset", "file"])]
    sensor: Option<String>,
    /// The old register's last value
    #[arg(long, value_name = "NUMBER", requires = "first", conflicts_with_all = ["flag", "exclude", "offset", "file", "max_flow", "reset_schedule", "accept", "drop", "estimate"])]
    last: Option<Decimal>,
    /// The new register's first value
    #[arg(long, value_name = "NUMBER", requires = "last")]
    first: Option<Decimal>,
    /// A table with the columns site, variable, from, to and reason, and flag, exclude or offset
    #[arg(long, value_name = "FILE", group = "effect", conflicts_with = "to")]
    file: Option<PathBuf>,
    /// A further column of the file that changes no annotation, such as the author; repeatable
    #[arg(long = "ignore-column", value_name = "NAME", requires = "file")]
    ignored_columns: Vec<String>,
    #[command(flatten)]
    decimal: DecimalArgument,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

/// An annotation, with the prefix of its error messages.
type Request = (String, SeriesArguments, SeriesEffect);

fn read_requests(
    path: &Path,
    decimal: &DecimalArgument,
    ignored_columns: &[String],
) -> Result<Vec<Request>> {
    let create_request = |row: Annotation| {
        let origin = format!("{}: line {}", path.display(), row.line);
        let parse_time = |name, text: &str| match text.parse::<TypedTime>() {
            Ok(TypedTime::Now(_)) => bail!(
                "{origin}: {name} is `now`, which would give a further record at each submission; \
                 write a date or a time, which may be in the future"
            ),
            result => result.map_err(|error| anyhow!("{origin}: {name}: {error}")),
        };
        let series = SeriesArguments {
            from: parse_time("from", &row.from)?,
            to: Some(parse_time("to", &row.to)?),
            site: row.site,
            variable: row.variable,
            reason: row.reason,
        };
        Ok((origin, series, row.effect))
    };
    let rows = read_annotations(path, decimal.get_separator(), ignored_columns)
        .with_context(|| path.display().to_string())?;
    rows.into_iter().map(create_request).collect()
}

/// Returns the device called `name`, whose counter `entry` concerns. Without a name, it
/// returns `None` for all devices of the site, and fails if several were in service with the variable.
fn select_meter(
    registry: &Registry,
    entry: &SeriesEntry,
    name: Option<&str>,
) -> Result<Option<SensorId>> {
    let (site, filter) = (&entry.site, SeriesFilter::new(&entry.site, &entry.variable));
    let time_ms = entry.from_ms..entry.from_ms.saturating_add(1);
    let mut devices = (registry.list_site_sensors(site).into_iter())
        .filter(|id| !filter.list_ranges(registry, *id, &time_ms).is_empty())
        .filter_map(|id| Some((id, registry.get_sensor(id)?)));
    if let Some(name) = name {
        let (id, _) = devices
            .find(|(_, sensor)| sensor.name == name)
            .with_context(|| {
                format!(
                    "sensor {name:?} does not have the variable {:?} at site {site:?} at that time",
                    entry.variable
                )
            })?;
        return Ok(Some(id));
    }
    let is_in_service = |(id, sensor): &(SensorId, &Sensor)| {
        let successor = registry
            .get_successor(*id)
            .and_then(|id| registry.get_sensor(id));
        let end_ms =
            (registry.get_end_of_service_ms(*id)).or(successor.map(|next| next.installed_at_ms));
        (sensor.installed_at_ms..end_ms.unwrap_or(u64::MAX)).contains(&entry.from_ms)
    };
    let names = Vec::from_iter(
        devices
            .filter(is_in_service)
            .map(|(_, sensor)| &sensor.name),
    );
    ensure!(
        names.len() < 2,
        "site {site:?} has the meters {names:?} at that time; name one with --sensor"
    );
    Ok(None)
}

impl Arguments {
    fn create_effect(&self, registry: &Registry, series: &SeriesArguments) -> Result<SeriesEffect> {
        let effect = if let Some(text) = &self.flag {
            return Ok(SeriesEffect::Flag(text.clone()));
        } else if let Some(offset) = self.offset {
            return Ok(SeriesEffect::Offset(offset));
        } else if self.exclude {
            return Ok(SeriesEffect::Exclude);
        } else if self.meter_change {
            return Ok(SeriesEffect::MeterChange {
                last: self.last,
                first: self.first,
            });
        } else if let Some(rate) = &self.max_flow {
            CounterEffect::MaxFlow(rate.clone())
        } else if let Some(text) = &self.reset_schedule {
            CounterEffect::ResetSchedule(parse_reset_schedule(text, registry)?)
        } else if let Some(text) = &self.estimate {
            CounterEffect::Estimate(parse_estimate(
                text,
                &list_counter_units(registry, series)?,
            )?)
        } else if self.accept {
            CounterEffect::Accept
        } else {
            CounterEffect::Drop
        };
        list_counter_units(registry, series)?;
        Ok(SeriesEffect::Counter(effect))
    }
}

pub fn run(mut arguments: Arguments) -> Result<ExitCode> {
    let series = arguments.series.take();
    let mut requests = match &arguments.file {
        Some(path) => read_requests(path, &arguments.decimal, &arguments.ignored_columns)?,
        None => Vec::new(),
    };
    ensure!(
        arguments.file.is_some() || series.is_some(),
        "expected --site or --file"
    );
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let all_series = requests.iter().map(|(_, series, _)| series).chain(&series);
    let session = open_session(
        &deployment,
        &Vec::from_iter(all_series.map(|it| it.site.as_str())),
    )?;
    let registry = session.get_registry();
    if let Some(series) = series {
        let effect = arguments
            .create_effect(&registry, &series)
            .context("the annotation")?;
        requests.push(("the annotation".to_owned(), series, effect));
    }
    let create_entry =
        |(origin, series, effect): Request| series.create_entry(&registry, effect).context(origin);
    let entries = requests
        .into_iter()
        .map(create_entry)
        .collect::<Result<Vec<_>>>()?;
    let device = match &entries[..] {
        [entry] if arguments.meter_change || matches!(entry.effect, SeriesEffect::Counter(_)) => {
            select_meter(&registry, entry, arguments.sensor.as_deref())?
        }
        _ => None,
    };
    submit_entries(&deployment, &session, &entries, device, arguments.yes)?;
    Ok(ExitCode::SUCCESS)
}
