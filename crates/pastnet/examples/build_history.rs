//! Creates a deployment with years of hourly seals, to measure reads of long histories.
//!
//! The deployment is provisioned in the past. A virtual clock then steps through the hours: each
//! station's real signing key evolves and signs that hour's segment, which the production encoder
//! builds and the production store writes. The messages of the save and seal protocols are not run.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{
    ChangeBuilder, Deployment, DeploymentEditor, DeploymentSpec, SensorClass,
};
use pastnet_evidence::{
    KEY_PERIOD_MS, LeafWriter, Registry, Sensor, Signer, Variable, get_key_period,
    get_period_start_ms,
};
use pastnet_fleet::generate_value;
use pastnet_notary::get_segment_directory;
use pastnet_protocol::{CellId, ClockError, Payload, ReadingRef, SensorId};
use pastnet_storage::key_files::SIGNER_FILE;
use pastnet_storage::{FileSystem, OsFileSystem, Segment, SegmentStore};
use rayon::prelude::*;

const SLOT_COUNT: usize = 7;
const SAMPLE_PERIOD_MS: u64 = 10_000;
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
    /// How many of them, from sensor-0, have a reading every 10 s; the others have one per hour
    #[arg(long, default_value_t = 4)]
    full_sensors: u32,
    /// Further sensors without a history, which sample every 100 ms
    #[arg(long, default_value_t = 10)]
    live_sensors: usize,
    /// Give the full sensors a discharge and outages. A further one replaces sensor-0 at site-0 in the
    /// middle of the history, with an overlap of three hours
    #[arg(long)]
    season: bool,
}

impl Arguments {
    /// Returns the number of the sensor that replaces sensor-0.
    fn get_successor_number(&self) -> Option<u32> {
        (self.season).then_some(self.sensors + self.live_sensors as u32)
    }

    fn is_silent(&self, number: u32, hour: u32) -> bool {
        let replacement_hour = self.days * 12;
        self.season
            && (number == 0 && hour >= replacement_hour + 3
                || Some(number) == self.get_successor_number() && hour < replacement_hour
                || (hour + 31 * number) % 499 < 2)
    }
}

/// `sensors` are those of one cell, each with the number in its name.
fn build_segment(
    arguments: &Arguments,
    sensors: &[(SensorId, u32)],
    first_period: u32,
    hour: u32,
) -> Result<Segment> {
    let start_ms = get_period_start_ms(first_period + hour);
    let mut leaves = Vec::new();
    for &(sensor, number) in sensors {
        let is_live =
            number >= arguments.sensors && Some(number) != arguments.get_successor_number();
        if is_live || arguments.is_silent(number, hour) {
            continue;
        }
        let count = if number < arguments.full_sensors || number >= arguments.sensors {
            (KEY_PERIOD_MS / SAMPLE_PERIOD_MS) as u32
        } else {
            1
        };
        let mut leaf = LeafWriter::new(sensor);
        for offset in 0..count {
            let index = hour * count + offset;
            let timestamp_ms = start_ms
                + sensor.get_phase_ms() % SAMPLE_PERIOD_MS
                + u64::from(offset) * SAMPLE_PERIOD_MS;
            let payload = Payload::encode(
                ClockError::from_ms(4100),
                0,
                &[Some(generate_value(sensor, index, 0))],
            )?;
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

/// Replaces sensor-0 by a sensor called `name` at `at_ms`. `pastnet publish` sends that to the stations.
fn commit_replacement(deployment: &Deployment, name: &str, at_ms: u64) -> Result<()> {
    let (coverage, key) = (deployment.load_coverage()?, deployment.load_root_key()?);
    let mut builder = ChangeBuilder::new(deployment.load_registry()?, coverage, key, at_ms);
    builder.replace_sensor(SensorId::new(CellId(0), 0), name)?;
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
    let hour_count = 24 * arguments.days;
    let first_period = get_key_period(get_wall_time_ms()) - hour_count;
    let classes = [
        SensorClass {
            count: arguments.sensors as usize,
            ..SensorClass::default()
        },
        SensorClass {
            count: arguments.live_sensors,
            sample_period_ms: 100,
            ..SensorClass::default()
        },
    ];
    let mut spec = DeploymentSpec::generate_with_classes(SLOT_COUNT * arguments.cells, &classes);
    if arguments.season {
        let sensors = &mut spec.sensors[..arguments.full_sensors as usize];
        for (sensor, unit) in sensors
            .iter_mut()
            .zip(["cfs", "m3/s", "l/s"].iter().cycle())
        {
            let (name, unit) = ("discharge".to_owned(), unit.to_string());
            sensor.variables = [Variable { name, unit }].into();
        }
    }
    let (deployment, _) = Deployment::create_at(
        &arguments.directory,
        &spec,
        get_period_start_ms(first_period),
    )?;
    if let Some(number) = arguments.get_successor_number() {
        let at_ms = get_period_start_ms(first_period + arguments.days * 12);
        commit_replacement(&deployment, &format!("sensor-{number}"), at_ms)?;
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
