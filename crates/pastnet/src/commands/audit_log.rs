//! `pastnet audit --log`.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, Result, ensure};
use pastnet_archive::LogReader;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Registry, RootFingerprint};
use pastnet_log::{Policy, select_records};
use pastnet_log_io::{AuditReport, AuditState, LoggedRecord, Mirror, audit_log};
use pastnet_protocol::{MAX_TIMESTAMP_MS, SensorId};
use pastnet_verify::{read_header, read_registry};

#[derive(clap::Args)]
#[group(id = "log_options", conflicts_with = "archive")]
#[command(next_help_heading = "Options for --log")]
pub struct Options {
    /// The log's key and the cosigners that you trust. Without it, no time is proved
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// Report the records about this exhibit's sensors that it lacks; can be repeated
    #[arg(long, value_name = "PATH")]
    exhibit: Vec<PathBuf>,
    /// Report the new records about the sensors with these numbers, as an exhibit's exhibit.json has them
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    sensor_numbers: Vec<u32>,
    /// The file that keeps the last tree head and the sensors between audits
    #[arg(long, value_name = "FILE", default_value = "pastnet-audit.json")]
    state: PathBuf,
    /// Keep a copy of the log in this directory, for `verify --log` or to restore the log
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
    /// Read the whole log again, and not only what is new
    #[arg(long)]
    full: bool,
}

pub fn run(location: &str, root: Option<RootFingerprint>, options: &Options) -> Result<ExitCode> {
    let policy = options.policy.as_deref().map(load_policy).transpose()?;
    let state = load_state(&options.state)?;
    let log = LogReader::open(location)?;
    let runtime = tokio::runtime::Runtime::new()?;

    // Sensors stay watched, so that a run without the options does not skip their records.
    let saved_numbers = state.iter().flat_map(|state| &state.sensors);
    let numbers = saved_numbers.chain(&options.sensor_numbers);
    let mut sensors = BTreeSet::from_iter(numbers.copied().map(SensorId));
    let mut exhibits = Vec::new();
    for path in &options.exhibit {
        let key = match &policy {
            Some(policy) => Some(policy.log.clone()),
            None => runtime.block_on(pastnet_log_io::read_log_key(&log))?,
        };
        let fingerprint = (key.and_then(|key| key.get_fingerprint()))
            .context("the log's key names no deployment, so no exhibit can be compared with it")?;
        let read_exhibit = || anyhow::Ok((read_header(path)?, read_registry(path, fingerprint)?));
        let (header, registry) =
            read_exhibit().with_context(|| format!("cannot read {}", path.display()))?;
        sensors.extend(header.list_sensors());
        exhibits.push((header.list_sensors(), registry));
    }

    let (policy, now_ms) = (policy.as_ref(), get_wall_time_ms());
    let audit = audit_log(&log, policy, state.as_ref(), &sensors, options.full, now_ms);
    let report = runtime.block_on(audit)?;
    if let Some(root) = root {
        let origin = report.key.get_name();
        ensure!(
            report.key.get_fingerprint() == Some(root),
            "the log {origin} is not of root fingerprint {root}"
        );
    }
    if let Some(directory) = &options.mirror {
        let mirror = Mirror::open(directory)?;
        let (head, key) = (&report.head, &report.key);
        let update = mirror.update(&log, head, report.log_size, key, options.full);
        (runtime.block_on(update))
            .with_context(|| format!("cannot update {}", directory.display()))?;
    }
    print_report(&report, &exhibits);
    // Last, so that an interrupted audit reports the same records again.
    save_state(&options.state, &report.state)
        .with_context(|| format!("cannot write {}", options.state.display()))?;
    Ok(ExitCode::SUCCESS)
}

fn load_policy(path: &Path) -> Result<Policy> {
    let load = || anyhow::Ok(Policy::parse(&std::fs::read_to_string(path)?)?);
    load().with_context(|| format!("cannot load {}", path.display()))
}

fn load_state(path: &Path) -> Result<Option<AuditState>> {
    let parse_state = |bytes: Vec<u8>| anyhow::Ok(serde_json::from_slice(&bytes)?);
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => (bytes.map_err(Into::into).and_then(parse_state))
            .with_context(|| format!("cannot load the previous audit's {}", path.display())),
    }
}

fn save_state(path: &Path, state: &AuditState) -> Result<()> {
    let path = std::path::absolute(path)?;
    ensure!(!path.is_dir(), "it is a directory");
    let directory = path.parent().context("it is not a file name")?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&serde_json::to_vec_pretty(state)?)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    Ok(std::fs::File::open(directory)?.sync_all()?)
}

/// Returns the records that an exhibit of their sensors lacks, and the new ones about the other sensors.
fn select_reported_records<'a>(
    report: &'a AuditReport,
    exhibits: &[(Vec<SensorId>, Registry)],
) -> Vec<&'a LoggedRecord> {
    let records = &report.records;
    let entries = Vec::from_iter(records.iter().map(|record| record.entry.clone()));
    let mut others = BTreeSet::from_iter(report.state.sensors.iter().copied().map(SensorId));
    let mut indices = BTreeSet::new();
    for (sensors, registry) in exhibits {
        sensors.iter().for_each(|sensor| _ = others.remove(sensor));
        let tenures = (sensors.iter()).flat_map(|sensor| registry.list_tenures(sensor.cell()));
        let members = BTreeSet::from_iter(tenures.map(|tenure| tenure.station));
        let is_missing = |index: &usize| {
            let LoggedRecord { entry, is_new, .. } = &records[*index];
            // Even a new exhibit can lack a record that names nothing, so that is reported once.
            let is_due = match entry.station {
                Some(station) => members.contains(&station),
                None => *is_new || !entry.sensors.is_empty() || !entry.references.is_empty(),
            };
            is_due && !registry.holds_or_supersedes(&entry.id)
        };
        indices.extend((select_records(&entries, sensors).into_iter()).filter(is_missing));
    }
    if !others.is_empty() {
        let selected = select_records(&entries, &Vec::from_iter(others)).into_iter();
        indices.extend(selected.filter(|index| records[*index].is_new));
    }
    // An attestation is reported only if it gives effect to a record that is not reported itself.
    let mut unreported_ids = BTreeSet::from_iter(entries.iter().map(|entry| entry.id));
    (indices.iter()).for_each(|index| _ = unreported_ids.remove(&entries[*index].id));
    let reported = indices.into_iter().map(|index| &records[index]);
    Vec::from_iter(reported.filter(|LoggedRecord { entry, .. }| {
        entry.kind != "attestation"
            || entry
                .references
                .iter()
                .any(|id| unreported_ids.contains(id))
    }))
}

fn print_report(report: &AuditReport, exhibits: &[(Vec<SensorId>, Registry)]) {
    let (size, sensor_count) = (report.head.get_size(), report.state.sensors.len());
    let records = select_reported_records(report, exhibits);
    for record in &records {
        println!("{}", describe_record(record));
    }
    for (index, seal) in &report.late_seals {
        println!(
            "Late seal: entry {index} has readings from {} on, and was logged after the policy's delay. `verify --policy` does not accept them.",
            format_time(seal.get_first_ms())
        );
    }
    println!("Log {}", report.key.get_name());
    match report.previous_size {
        Some(previous) => println!(
            "It has {size} entries, {} of them new, and extends the tree head of the previous audit.",
            size - previous
        ),
        None => println!("It has {size} entries. This is the first audit."),
    }
    match report.times {
        Some(times) => println!(
            "The policy's quorum cosigned it at {}.",
            format_time(times.current_at_ms)
        ),
        None => println!(
            "No cosignature was checked, so the log may be stale, or differ from the one that others see. Pass --policy with a quorum."
        ),
    }
    if sensor_count > 0 {
        let count = records.len();
        println!("{count} new record(s) concern the {sensor_count} watched sensor(s).");
    }
    match report.late_seals.len() {
        0 => println!("The log holds."),
        count => println!("The log is consistent, but {count} seal(s) were logged late."),
    }
}

fn format_time(time_ms: u64) -> String {
    match time_ms <= MAX_TIMESTAMP_MS {
        true => format_timestamp(time_ms),
        false => "a far future".to_owned(),
    }
}

fn describe_record(record: &LoggedRecord) -> String {
    let (entry, id) = (&record.entry, hex::encode(record.entry.id));
    let mut text = format!("New record {id}: {}", entry.kind);
    if !entry.effect.is_empty() {
        text += &format!(" ({})", entry.effect);
    }
    let runs = entry.sensors.list_runs().map(|run| match run.into_inner() {
        (first, last) if first == last => first.to_string(),
        (first, last) => format!("{first}-{last}"),
    });
    if !entry.sensors.is_empty() {
        text += &format!(" of sensor {}", Vec::from_iter(runs.take(8)).join(", "));
    }
    if let Some(station) = entry.station {
        text += &format!(" of station number {}", station.0);
    }
    if let [reference] = entry.references[..] {
        text += &format!(" of record {}", hex::encode(reference));
    }
    match (entry.from_ms, entry.to_ms) {
        (0, u64::MAX) => text += ", for any time",
        (from_ms, u64::MAX) => text += &format!(", from {} on", format_time(from_ms)),
        (from_ms, to_ms) => {
            text += &format!(", from {} to {}", format_time(from_ms), format_time(to_ms));
        }
    }
    if let Some(time_ms) = record.cosigned_by_ms {
        text += &format!(", cosigned at {}", format_time(time_ms));
    }
    let logged_ms = record.cosigned_by_ms.unwrap_or_else(get_wall_time_ms);
    // Only the range of a series record is binding. Other kinds can reach readings before their time.
    match entry.is_series() && entry.from_ms >= logged_ms {
        true => text + ". It applies only to later readings.",
        false => text + ". It can change the past.",
    }
}
