//! Creates a deployment with years of hourly seals, to measure reads of long histories.
//!
//! The deployment is provisioned in the past. A virtual clock then steps through the hours: each
//! station's real signing key evolves and signs that hour's segment, which the production encoder
//! builds and the production store writes. The messages of the save and seal protocols are not run.

mod season;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{
    ChangeBuilder, Deployment, DeploymentEditor, DeploymentSpec, SensorClass,
};
use pastnet_evidence::{
    KEY_PERIOD_MS, LeafWriter, Registry, Sensor, SeriesEntry, Signer, get_key_period,
    get_period_start_ms,
};
use pastnet_fleet::generate_value;
use pastnet_protocol::{CellId, ClockError, Decimal, Payload, ReadingRef, SensorId};
use pastnet_storage::key_files::SIGNER_FILE;
use pastnet_storage::{FileSystem, OsFileSystem, Segment, SegmentStore, get_segment_directory};
use rayon::prelude::*;
use season::{Gauge, REPLACED_SITES, SITE_COUNT};

const SLOT_COUNT: usize = 7;
/// Hours whose segments are built in parallel before they are signed in order.
const BATCH_HOURS: usize = 256;

/// Creates a deployment of 7 stations a cell whose sensors have a sealed history; start it with `pastnet up`
///
/// Do not run `pastnet fleet` on it, which would restart the historical sensors at index 0. For
/// ingest, run `pastnet sensor --id` for the live sensors, which are numbered after them.
#[derive(Parser)]
struct Arguments {
    /// The deployment directory to create
    directory: PathBuf,
    /// The length of the history
    #[arg(long, default_value_t = 365)]
    days: u32,
    /// The cells, among which the sensors are divided
    #[arg(long, default_value_t = 1, conflicts_with = "season")]
    cells: usize,
    /// Sensors with a leaf in every segment
    #[arg(long, default_value_t = 1000)]
    sensors: u32,
    /// How many of them, from sensor-0, have a reading in every sample period; the others have one per hour
    #[arg(long, default_value_t = 4, conflicts_with = "season")]
    full_sensors: u32,
    /// The sample period, which divides an hour
    #[arg(long, default_value_t = 10_000)]
    sample_period_ms: u64,
    /// Further sensors without a history, which sample every 100 ms
    #[arg(long, default_value_t = 10)]
    live_sensors: usize,
    /// Make 60 full sensors with rates, stages and counters, three of which are replaced. Each one's
    /// timestamps and mantissas are also written to this directory, as little-endian 64-bit pairs
    #[arg(long, value_name = "DIRECTORY")]
    season: Option<PathBuf>,
    /// Instead add series records to the existing deployment, for `pastnet publish` to send at once. Each
    /// line of standard input is an entry in JSON, which applies to all devices of its site
    #[arg(long)]
    add_series_records: bool,
}

impl Arguments {
    /// Returns the number of the sensor that replaces the first of [`REPLACED_SITES`].
    fn get_first_successor(&self) -> u32 {
        self.sensors + self.live_sensors as u32
    }

    fn find_gauge(&self, number: u32) -> Option<Gauge> {
        let successor = number.checked_sub(self.get_first_successor());
        let site = successor.map_or(number, |index| REPLACED_SITES[index as usize]);
        (self.season.is_some() && site < SITE_COUNT).then_some(Gauge {
            site,
            is_successor: successor.is_some(),
            day_count: self.days,
        })
    }

    /// Returns the index, timestamp and value of each reading in `hour` of `sensor`, which has
    /// `number` in its name.
    fn generate_readings(
        &self,
        (sensor, number): (SensorId, u32),
        first_period: u32,
        hour: u32,
    ) -> impl Iterator<Item = (u32, u64, Decimal)> {
        let (gauge, period_ms) = (self.find_gauge(number), self.sample_period_ms);
        let count = match gauge {
            Some(gauge) if gauge.is_silent(hour) => 0,
            None if number >= self.sensors => 0,
            None if number >= self.full_sensors => 1,
            _ => (KEY_PERIOD_MS / period_ms) as u32,
        };
        (0..count).map(move |offset| {
            let index = hour * count + offset;
            let elapsed_ms = u64::from(hour) * KEY_PERIOD_MS
                + sensor.get_phase_ms() % period_ms
                + u64::from(offset) * period_ms;
            let value = match gauge {
                Some(gauge) => gauge.generate_value(sensor, index, elapsed_ms as i64 / 1000),
                None => generate_value(sensor, index, 0),
            };
            (index, get_period_start_ms(first_period) + elapsed_ms, value)
        })
    }
}

/// `sensors` are those of one cell, each with the number in its name.
fn build_segment(
    arguments: &Arguments,
    sensors: &[(SensorId, u32)],
    first_period: u32,
    hour: u32,
) -> Result<Segment> {
    let mut leaves = Vec::new();
    for &sensor in sensors {
        let mut readings = (arguments.generate_readings(sensor, first_period, hour)).peekable();
        if readings.peek().is_none() {
            continue;
        }
        let mut leaf = LeafWriter::new(sensor.0);
        for (index, timestamp_ms, value) in readings {
            let payload = Payload::encode(ClockError::from_ms(4100), 0, &[Some(value)])?;
            leaf.push(
                ReadingRef {
                    index,
                    timestamp_ms,
                    payload: &payload,
                },
                ((timestamp_ms + 50) / 1000) as u32,
            );
        }
        leaves.push(leaf.finish());
    }
    Ok(Segment::build(sensors[0].0.cell(), &leaves)?)
}

/// Mirrors the directory `source` at `target` with hard links, so that all stations share the files.
fn link_directory(source: &Path, target: &Path) -> Result<()> {
    OsFileSystem::open(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            link_directory(&entry.path(), &target.join(entry.file_name()))?;
        } else {
            fs::hard_link(entry.path(), target.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// Writes the raw values of those of `sensors` that belong to the season into `directory`.
fn write_raw_values(
    arguments: &Arguments,
    directory: &Path,
    sensors: &[(SensorId, u32)],
    first_period: u32,
) -> Result<()> {
    fs::create_dir_all(directory)?;
    sensors.par_iter().try_for_each(|&sensor| {
        let Some(gauge) = arguments.find_gauge(sensor.1) else {
            return Ok(());
        };
        let name = format!("site-{}.{}", gauge.site, u8::from(gauge.is_successor));
        let mut file = BufWriter::new(File::create(directory.join(name))?);
        for hour in 0..24 * arguments.days {
            for (_, timestamp_ms, value) in arguments.generate_readings(sensor, first_period, hour)
            {
                file.write_all(&timestamp_ms.to_le_bytes())?;
                file.write_all(&value.mantissa.to_le_bytes())?;
            }
        }
        Ok(file.flush()?)
    })
}

/// Replaces the sensors of [`REPLACED_SITES`] at `at_ms`. `pastnet publish` sends that to the stations.
fn commit_replacements(arguments: &Arguments, deployment: &Deployment, at_ms: u64) -> Result<()> {
    let (coverage, key) = (deployment.load_coverage()?, deployment.load_root_key()?);
    let mut builder = ChangeBuilder::new(deployment.load_registry()?, coverage, key, at_ms);
    for (number, site) in (arguments.get_first_successor()..).zip(REPLACED_SITES) {
        builder.replace_sensor(SensorId::new(CellId(0), site), &format!("sensor-{number}"))?;
    }
    DeploymentEditor::open(deployment)?.commit(&builder.finish())
}

fn commit_series_records(deployment: &Deployment) -> Result<()> {
    let (coverage, key) = (deployment.load_coverage()?, deployment.load_root_key()?);
    let registry = deployment.load_registry()?;
    let mut builder = ChangeBuilder::new(registry, coverage, key, get_wall_time_ms());
    let parse_line = |line: std::io::Result<String>| Ok(serde_json::from_str(&line?)?);
    let entries: Vec<SeriesEntry> = std::io::stdin()
        .lines()
        .map(parse_line)
        .collect::<Result<_>>()?;
    builder.add_series_entries(&entries)?;
    DeploymentEditor::open(deployment)?.commit(&builder.finish())
}

/// Builds, signs and stores the hourly segments of `cell`.
fn write_seals(
    arguments: &Arguments,
    deployment: &Deployment,
    (registry, cell): (&Registry, CellId),
    first_period: u32,
) -> Result<()> {
    let parse_number = |(id, sensor): (SensorId, &Sensor)| {
        Some((id, sensor.name.strip_prefix("sensor-")?.parse().ok()?))
    };
    let sensors = Vec::from_iter(registry.list_cell_sensors(cell).filter_map(parse_number));
    if let Some(directory) = &arguments.season {
        write_raw_values(arguments, directory, &sensors, first_period)?;
    }
    let hours = Vec::from_iter(0..24 * arguments.days);
    let mut stations = deployment.list_local_stations()?;
    stations.retain(|directory| registry.get_slot(cell, directory.station).is_some());
    let mut signers = Vec::new();
    for station in &stations {
        let keys = OsFileSystem::open(station.get_keys_directory())?;
        let signer = Signer::from_bytes(
            &keys
                .read_file(SIGNER_FILE)?
                .context("the station has no signing key")?,
        )?;
        signers.push((signer, keys));
    }
    let data = Arc::new(OsFileSystem::open(stations[0].get_data_directory())?);
    let directory = get_segment_directory(cell);
    for batch in hours.chunks(BATCH_HOURS) {
        let mut segments: Vec<Segment> = batch
            .par_iter()
            .map(|hour| build_segment(arguments, &sensors, first_period, *hour))
            .collect::<Result<_>>()?;
        for (hour, segment) in batch.iter().zip(&mut segments) {
            signers
                .iter_mut()
                .try_for_each(|(signer, _)| signer.evolve_to(first_period + hour + 1))?;
            // A seal keeps `q + 1` signatures.
            let digest = segment
                .statement()
                .digest(&deployment.get_root_fingerprint());
            let quorum = signers
                .iter()
                .cycle()
                .skip(*hour as usize % SLOT_COUNT)
                .take(registry.parameters().quorum.size() + 1);
            segment.set_signatures(quorum.map(|(signer, _)| signer.sign(&digest)).collect());
        }
        segments
            .par_iter()
            .try_for_each(|segment| SegmentStore::open(data.clone(), &directory).insert(segment))?;
    }
    for (signer, keys) in &signers {
        keys.replace_secret_file(SIGNER_FILE, &signer.to_bytes())?;
    }
    // Includes the catalog: a station that finds segments without one treats its disk as stale.
    for station in &stations[1..] {
        link_directory(data.path(), &station.get_data_directory())?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if arguments.add_series_records {
        return commit_series_records(&Deployment::open(&arguments.directory)?);
    }
    ensure!(
        !arguments.directory.exists(),
        "{} exists already",
        arguments.directory.display()
    );
    ensure!(
        (1..=7300).contains(&arguments.days),
        "--days is {}; expected 1 to 7300",
        arguments.days
    );
    ensure!(
        KEY_PERIOD_MS.is_multiple_of(arguments.sample_period_ms),
        "--sample-period-ms is {}; expected a divisor of {KEY_PERIOD_MS}",
        arguments.sample_period_ms
    );
    ensure!(
        arguments.season.is_none() || arguments.sensors >= SITE_COUNT,
        "--sensors is {}; --season needs {SITE_COUNT}",
        arguments.sensors
    );
    let hour_count = 24 * arguments.days;
    let first_period = get_key_period(get_wall_time_ms()) - hour_count;
    let classes = [
        SensorClass {
            count: arguments.sensors as usize,
            sample_period_ms: arguments.sample_period_ms,
            ..SensorClass::default()
        },
        SensorClass {
            count: arguments.live_sensors,
            sample_period_ms: 100,
            ..SensorClass::default()
        },
    ];
    let mut spec = DeploymentSpec::generate_with_classes(SLOT_COUNT * arguments.cells, &classes);
    if arguments.season.is_some() {
        for (site, sensor) in (0..SITE_COUNT).zip(&mut spec.sensors) {
            season::describe_sensor(sensor, site);
        }
    }
    let (deployment, _) = Deployment::create_at(
        &arguments.directory,
        &spec,
        get_period_start_ms(first_period),
    )?;
    if arguments.season.is_some() {
        let at_ms = get_period_start_ms(first_period + arguments.days * 12);
        commit_replacements(&arguments, &deployment, at_ms)?;
    }

    let registry = deployment.load_registry()?;
    for cell in registry.list_cells() {
        write_seals(&arguments, &deployment, (&registry, cell), first_period)?;
    }
    println!(
        "{hour_count} seals; root fingerprint {}",
        deployment.get_root_fingerprint()
    );
    Ok(())
}
