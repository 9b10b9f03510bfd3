//! `pastnet status`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anstream::{print, println};
use anyhow::Result;
use pastnet_client::Client;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::format_duration;
use pastnet_evidence::{DeliveryLimit, Registry};
use pastnet_gateway::get_gateway_url;
use pastnet_health::{
    ArchiveProgress, Cause, CellHealth, DeploymentState, Health, LogProgress, SilentSensor,
    StationHealth, StationState, collect_health, sample_verdicts,
};
use pastnet_supervisor::{Service, raise_descriptor_limit};
use serde::Serialize;

use crate::arguments::{DeploymentArgument, parse_duration};

/// A line of the text form names at most this many stations, cells or relays.
const MAX_LISTED_NAMES: usize = 6;

/// Show the health of stations, cells and sensors
///
/// Exits with 0 if healthy, 3 if degraded and 4 if a cell has no quorum. Silent sensors are listed
/// and do not change the exit code.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pastnet status
  pastnet status --json | jq '.problems'")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Print every station, cell and silent sensor as JSON
    #[arg(long)]
    json: bool,
    /// A station that takes longer to answer is unknown
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
}

#[derive(Serialize)]
struct StatusReport<'a> {
    state: DeploymentState,
    as_of_ms: u64,
    root_fingerprint: String,
    gateway_url: String,
    gateway_pid: Option<u32>,
    problems: &'a BTreeMap<Cause, Vec<String>>,
    /// The commands, one on each line, that solve a problem, for the causes that have one.
    remedies: BTreeMap<Cause, String>,
    stations: Vec<StationEntry<'a>>,
    cells: &'a [CellHealth],
    sensor_count: usize,
    unknown_sensor_count: usize,
    silent_sensors: &'a [SilentSensor],
    off_schedule_sensors: &'a [String],
    /// Silent sensors by the name of their nearest audible station.
    silent_sensors_by_relay: BTreeMap<String, usize>,
    sampled_verdicts: BTreeMap<&'static str, u64>,
    #[serde(flatten)]
    archive: ArchiveProgress,
    /// `None` unless this machine's gateway has had an archive.
    public_log: Option<LogProgress>,
}

#[derive(Serialize)]
struct StationEntry<'a> {
    #[serde(flatten)]
    health: &'a StationHealth,
    pid: Option<u32>,
    data_directory: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    raise_descriptor_limit();
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let client = Client::open(&deployment)?;
    let (mut health, sampled_verdicts) = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::join!(
            collect_current_health(&client, arguments.timeout),
            sample_verdicts(&client, arguments.timeout)
        )
    });
    health.assess_outbox(&deployment.list_final_records()?);
    health.assess_machine(&deployment, &client.get_registry());
    let gateway_directory = deployment.get_gateway_directory();
    let gateway_pid = Service::for_gateway(&deployment).find_pid()?;
    let has_archive = (pastnet_gateway::Config::load(&gateway_directory))
        .is_ok_and(|config| config.get_archive_location().is_some());
    let public_log = LogProgress::load(&gateway_directory).filter(|_| has_archive);
    if let Some(progress) = public_log.as_ref().filter(|_| gateway_pid.is_some()) {
        health.assess_log(progress);
    }
    let archive = ArchiveProgress::load(&gateway_directory);
    if has_archive && gateway_pid.is_some() {
        health.assess_archive(&archive);
    }
    let report = StatusReport {
        state: health.state,
        as_of_ms: health.as_of_ms,
        root_fingerprint: deployment.get_root_fingerprint().to_string(),
        gateway_url: get_gateway_url(&deployment),
        gateway_pid,
        problems: &health.problems,
        remedies: list_remedies(&arguments.deployment, &health),
        stations: list_stations(&deployment, &health)?,
        cells: &health.cells,
        sensor_count: health.sensor_count,
        unknown_sensor_count: health.unknown_sensor_count,
        silent_sensors: &health.silent_sensors,
        off_schedule_sensors: &health.off_schedule_sensors,
        silent_sensors_by_relay: count_by_relay(&deployment, &client.get_registry(), &health),
        sampled_verdicts,
        archive,
        public_log,
    };
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{}", format_report(&report));
    }
    Ok(ExitCode::from(match health.state {
        DeploymentState::Healthy => 0,
        DeploymentState::Degraded => 3,
        DeploymentState::Unavailable => 4,
    }))
}

/// Like [`collect_health`], also for the stations, cells and sensors that the local registry lacks.
async fn collect_current_health(client: &Client, timeout: Duration) -> Health {
    let record_count = client.get_registry().len();
    let (health, _) = tokio::join!(
        collect_health(client, timeout),
        tokio::time::timeout(timeout, client.try_refresh_all_cells())
    );
    match client.get_registry().len() == record_count {
        true => health,
        false => collect_health(client, timeout).await,
    }
}

fn list_remedies(deployment: &DeploymentArgument, health: &Health) -> BTreeMap<Cause, String> {
    let default_delay = format_duration(DeliveryLimit::default().max_delay_ms);
    let build_remedy = |(cause, subjects): (&Cause, &Vec<String>)| {
        let words = match cause {
            Cause::DeliveryLimitMissing => {
                vec!["configure", "--max-delivery-delay", &default_delay]
            }
            Cause::SensorDeclaredByCell => {
                let commands = health.cell_declarations.iter().filter_map(|declaration| {
                    let words = declaration.remedy.as_ref()?.iter().map(String::as_str);
                    deployment.format_command(&Vec::from_iter(words))
                });
                return Some((*cause, Vec::from_iter(commands).join("\n")));
            }
            Cause::RecordUnpublished => vec!["publish"],
            Cause::RecordUnmigrated => vec!["migrate"],
            Cause::ReplacedSensorInService => {
                let options = subjects.iter().flat_map(|name| ["--sensor", name]);
                ["retire"]
                    .into_iter()
                    .chain(options)
                    .chain(["--reason", "Replaced"])
                    .collect()
            }
            _ => return None,
        };
        Some((*cause, deployment.format_command(&words)?))
    };
    health.problems.iter().filter_map(build_remedy).collect()
}

fn list_stations<'a>(deployment: &Deployment, health: &'a Health) -> Result<Vec<StationEntry<'a>>> {
    let local_stations = deployment.list_local_stations()?;
    let build_entry = |health: &'a StationHealth| {
        let local = local_stations
            .iter()
            .find(|local| local.station == health.station);
        let pid = local.map(|local| Service::for_station(deployment, local, None).find_pid());
        let data_directory = local.map(|local| local.get_data_directory());
        Ok(StationEntry {
            health,
            pid: pid.transpose()?.flatten(),
            data_directory,
        })
    };
    health.stations.iter().map(build_entry).collect()
}

fn count_by_relay(
    deployment: &Deployment,
    registry: &Registry,
    health: &Health,
) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    if !health.silent_sensors.is_empty() {
        // A reader's directory has no `coverage` file.
        let coverage = (deployment.load_current_coverage(registry))
            .inspect_err(|error| {
                tracing::warn!("the silent sensors' relays are unknown: {error:#}")
            })
            .ok();
        for silent in &health.silent_sensors {
            let relay = (coverage.as_ref())
                .and_then(|coverage| coverage.get_audible_stations(silent.sensor).first());
            let relay = relay.and_then(|relay| registry.get_station(*relay));
            *counts
                .entry(relay.map_or("unknown", |relay| &relay.name).to_owned())
                .or_default() += 1;
        }
    }
    counts
}

fn format_report(report: &StatusReport<'_>) -> String {
    let (cells, stations) = (
        report.cells.iter(),
        report.stations.iter().map(|entry| entry.health),
    );
    let format_age = |time_ms: Option<u64>| match time_ms {
        None => "none".to_owned(),
        Some(time_ms) => {
            let age = Duration::from_secs(report.as_of_ms.saturating_sub(time_ms) / 1000);
            format!(
                "{} ago",
                jiff::fmt::friendly::SpanPrinter::new().unsigned_duration_to_string(&age)
            )
        }
    };
    let format_figure = |figure: Option<u64>, unit: &str| {
        figure.map_or("unknown".to_owned(), |figure| format!("{figure} {unit}"))
    };
    let sum_cells = |get_count: fn(&CellHealth) -> Option<u64>| {
        cells
            .clone()
            .filter_map(get_count)
            .fold(0, u64::saturating_add)
    };
    let serving_count = stations
        .clone()
        .filter(|station| station.state == StationState::Serving)
        .count();
    let quorate_count = cells
        .clone()
        .filter(|cell| cell.serving_count >= cell.quorum_size)
        .count();
    let clock_offset_ms = stations
        .clone()
        .filter_map(|station| station.clock_offset_ms)
        .map(i64::unsigned_abs)
        .max();
    let gateway_process = report
        .gateway_pid
        .map_or("not running here".to_owned(), |pid| format!("pid {pid}"));
    let unknown_sensors = match report.unknown_sensor_count {
        0 => String::new(),
        count => format!(", {count} unknown"),
    };
    let lines = [
        ("State", format!("{:?}", report.state).to_lowercase()),
        ("Root fingerprint", report.root_fingerprint.clone()),
        (
            "Gateway",
            format!("{} ({gateway_process})", report.gateway_url),
        ),
        (
            "Stations",
            format!("{serving_count} of {} serving", report.stations.len()),
        ),
        ("Releases", format_releases(stations.clone())),
        (
            "Cells",
            format!("{quorate_count} of {} with a quorum", report.cells.len()),
        ),
        (
            "Fewest copies",
            (cells.clone().min_by_key(|cell| cell.copy_count)).map_or("none".to_owned(), |cell| {
                format!(
                    "{} of {}, in cell {}",
                    cell.copy_count,
                    cell.stations.len(),
                    cell.id
                )
            }),
        ),
        (
            "Sensors",
            format!(
                "{} of {} silent{unknown_sensors}",
                report.silent_sensors.len(),
                report.sensor_count
            ),
        ),
        ("Verdicts", format_verdicts(&report.sampled_verdicts)),
        (
            "Pending readings",
            sum_cells(|cell| cell.pending_readings).to_string(),
        ),
        (
            "Oldest pending",
            format_age(
                cells
                    .clone()
                    .filter_map(|cell| cell.oldest_pending_ms)
                    .min(),
            ),
        ),
        (
            "Skipped samples",
            sum_cells(|cell| cell.skipped_samples).to_string(),
        ),
        ("Largest clock offset", format_figure(clock_offset_ms, "ms")),
        ("Least disk left", format_disk_left(stations.clone())),
        (
            "Least spool left",
            format_figure(
                stations.filter_map(|station| station.spool_hours).min(),
                "hours of outage",
            ),
        ),
        (
            "Last seal",
            format_age(cells.clone().filter_map(|cell| cell.last_seal_ms).max()),
        ),
        ("Last anchor", format_age(report.archive.last_anchor_ms)),
        (
            "Public log",
            format_log(report.public_log.as_ref(), format_age),
        ),
    ];
    let mut text: String = lines
        .iter()
        .map(|(label, value)| format!("{label:<22}{value}\n"))
        .collect();
    for (cause, names) in report.problems {
        text += &format_list(cause.get_description(), names);
        let commands = report
            .remedies
            .get(cause)
            .into_iter()
            .flat_map(|text| text.lines());
        for command in commands.take(MAX_LISTED_NAMES) {
            text += &format!("  {command}\n");
        }
    }
    let mut relays: Vec<_> = report.silent_sensors_by_relay.iter().collect();
    relays.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
    let relays: Vec<String> = relays
        .iter()
        .map(|(relay, count)| format!("{relay} ({count})"))
        .collect();
    text += &format_list(
        "Sensors that sent readings far faster than their sample period",
        report.off_schedule_sensors,
    );
    text + &format_list("Relays with silent sensors", &relays)
}

/// Returns the log's size and lag, and on further lines what fails.
fn format_log(
    progress: Option<&LogProgress>,
    format_age: impl Fn(Option<u64>) -> String,
) -> String {
    let Some(progress) = progress else {
        return "none".to_owned();
    };
    let cosigned = match progress.cosigners.len() {
        0 => "no cosigner".to_owned(),
        _ => format!("{} cosigned", progress.cosigned_entry_count),
    };
    let (size, age) = (
        progress.entry_count,
        format_age(Some(progress.up_to_date_ms)),
    );
    let mut text = format!("{size} entries, {cosigned}, up to date {age}");
    text.extend(progress.error.iter().map(|error| format!("\n  {error}")));
    for (name, cosigner) in &progress.cosigners {
        text.extend(
            cosigner
                .error
                .iter()
                .map(|error| format!("\n  {name}: {error}")),
        );
    }
    text
}

/// Returns the days until the first disk is full, with its station and the date.
fn format_disk_left<'a>(stations: impl Iterator<Item = &'a StationHealth>) -> String {
    let forecasts = stations.filter_map(|it| Some((it.disk_days_left?, &it.id, &it.disk_full_on)));
    match forecasts.min() {
        None => "unknown".to_owned(),
        Some((days, _, None)) => format!("{days} days"),
        Some((days, id, Some(date))) => format!("{days} days ({id} is full on {date})"),
    }
}

/// Returns each release with its number of stations, and their names if they are few.
fn format_releases<'a>(stations: impl Iterator<Item = &'a StationHealth>) -> String {
    let mut releases = BTreeMap::<&str, Vec<&str>>::new();
    for station in stations {
        let release = station
            .release
            .as_deref()
            .filter(|release| !release.is_empty());
        releases
            .entry(release.unwrap_or("unknown"))
            .or_default()
            .push(&station.id);
    }
    let format_release = |(release, names): (&str, Vec<&str>)| match names.len() {
        ..=MAX_LISTED_NAMES => format!("{release} ({})", names.join(", ")),
        count => format!("{release} ({count} stations)"),
    };
    Vec::from_iter(releases.into_iter().map(format_release)).join("; ")
}

fn format_verdicts(counts: &BTreeMap<&str, u64>) -> String {
    let total: u64 = counts.values().sum();
    if total == 0 {
        return "no sampled reading is 1 to 2 minutes old".to_owned();
    }
    let shares: Vec<String> = (counts.iter().rev().filter(|(_, count)| **count > 0))
        .map(|(verdict, count)| format!("{:.1}% {verdict}", *count as f64 * 100.0 / total as f64))
        .collect();
    format!(
        "{} ({total} sampled readings, 1 to 2 minutes old)",
        shares.join(", ")
    )
}

fn format_list(heading: &str, names: &[String]) -> String {
    if names.is_empty() {
        return String::new();
    }
    let ellipsis = if names.len() > MAX_LISTED_NAMES {
        ", ..."
    } else {
        ""
    };
    let listed = names[..names.len().min(MAX_LISTED_NAMES)].join(", ");
    format!("\n{heading} ({}): {listed}{ellipsis}\n", names.len())
}
