//! Creates a deployment whose relays have just spooled a long backhaul outage, to measure its drain.
//!
//! The deployment is provisioned in the past. The firmware of release 0.5.0 then runs on a virtual clock,
//! and gets a custody receipt for each frame that one of its stations hears. No station runs.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Parser;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Deployment, DeploymentSpec, SensorClass};
use pastnet_evidence::SlotId;
use pastnet_fleet::generate_value;
use pastnet_protocol::{
    CellId, CustodyKey, Frame, MAX_FRAME_BYTES, MAX_REPLY_BYTES, SensorId, StationId,
    encode_custody_receipt, encode_tagged_receipt,
};
use pastnet_sensor_0_5::Sensor;
use pastnet_storage::{Log, OsFileSystem};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const CELL: CellId = CellId(0);
const STATION_COUNT: usize = 7;
/// The frames of this time are generated in parallel, and then written in order.
const STEP_MS: u64 = 600_000;
const FILE_BYTES: u64 = 8 << 20;

/// Creates a deployment of one cell whose stations have full spools; start it with `pastnet up`
///
/// Do not run `pastnet fleet` on it, which would restart the spooled sensors at index 0. For fresh
/// readings, run `pastnet sensor --id` for the live sensor, which is numbered after them.
#[derive(Parser)]
struct Arguments {
    /// The deployment directory to create
    directory: PathBuf,
    /// The length of the outage
    #[arg(long, default_value_t = 72)]
    hours: u64,
    /// Sensors that sample every 10 s, and hear three stations
    #[arg(long, default_value_t = 950)]
    sensors: u32,
    /// The probability with which each station misses a frame
    #[arg(long, default_value_t = 0.05)]
    station_loss: f64,
}

struct Device {
    id: SensorId,
    sensor: Sensor,
    key: CustodyKey,
    relays: Vec<StationId>,
    random: ChaCha8Rng,
    now_ms: u64,
    reading_count: u64,
}

impl Device {
    /// Runs the sensor until `end_ms`. Returns each spooled frame with its time and its relay.
    fn run_until(
        &mut self,
        end_ms: u64,
        is_sampling: bool,
        loss: f64,
    ) -> Vec<(u64, StationId, Vec<u8>)> {
        let (sensor, mut spooled) = (&mut self.sensor, Vec::new());
        let (mut buffer, mut receipt) = ([0; MAX_FRAME_BYTES], [0; MAX_REPLY_BYTES]);
        while self.now_ms < end_ms {
            let now_ms = self.now_ms;
            let get_sample_ms = |sensor: &Sensor| {
                (sensor.get_next_sample_time().filter(|_| is_sampling)).unwrap_or(u64::MAX)
            };
            if get_sample_ms(sensor) <= now_ms {
                let value = generate_value(self.id, sensor.next_index(), 0);
                self.reading_count += u64::from(sensor.take_sample(now_ms, &[Some(value)]).is_ok());
            }
            sensor.handle_timeout(now_ms);
            sensor.skip_persist();
            while let Some(transmission) = sensor.poll_transmit(now_ms, &mut buffer) {
                let frame = Frame::parse(&buffer[..transmission.length]).expect("a valid frame");
                if !frame.requests_ack() || frame.is_empty() || frame.ack_request().range.is_some()
                {
                    continue;
                }
                let previous_count = spooled.len();
                let relays = (self.relays.iter()).filter(|_| !self.random.random_bool(loss));
                spooled.extend(relays.map(|relay| (now_ms, *relay, frame.as_bytes().to_vec())));
                let length = match frame.ack_request().needs_receipt_tag {
                    true => encode_tagged_receipt(&frame, &self.key, &mut receipt),
                    false => encode_custody_receipt(&frame, &mut receipt),
                };
                if spooled.len() > previous_count {
                    sensor.handle_datagram(now_ms, &receipt[..length], |_| {});
                }
                sensor.skip_persist();
            }
            let next_ms = sensor.get_next_timeout().min(get_sample_ms(sensor));
            self.now_ms = next_ms.clamp(now_ms + 1, end_ms);
        }
        spooled
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (directory, hours, loss) = (
        &arguments.directory,
        arguments.hours,
        arguments.station_loss,
    );
    ensure!(
        !directory.exists(),
        "{} exists already",
        directory.display()
    );
    ensure!(
        (1..=144).contains(&hours),
        "--hours is {hours}; expected 1 to 144"
    );
    ensure!(
        (0.0..=0.5).contains(&loss),
        "--station-loss is {loss}; expected 0 to 0.5"
    );
    let end_ms = get_wall_time_ms() - STEP_MS;
    let start_ms = end_ms - hours * 3_600_000;
    let class = SensorClass {
        count: arguments.sensors as usize + 1,
        ..SensorClass::default()
    };
    let spec = DeploymentSpec::generate_with_classes(STATION_COUNT, &[class]);
    let (deployment, _) = Deployment::create_at(directory, &spec, start_ms)?;
    let (registry, issuer) = (deployment.load_registry()?, deployment.load_issuer()?);
    let coverage = deployment.load_coverage()?;
    let secret = issuer.derive_slot_secret(&registry, CELL, SlotId(0))?;
    let (live_name, mut devices) = (format!("sensor-{}", arguments.sensors), Vec::new());
    for (id, _) in (registry.list_sensors()).filter(|(_, sensor)| sensor.name != live_name) {
        let mut state = [0; pastnet_sensor::MAX_STATE_BYTES];
        let mut issued = issuer.issue_state(&registry, id, start_ms)?;
        // Release 0.5.0 cannot load a state with a value key.
        issued.disable_encryption();
        let length = issued.save_state(&mut state);
        let mut sensor = Sensor::load_state(&state[..length])?;
        sensor.set_clock(start_ms, start_ms, 1);
        devices.push(Device {
            id,
            sensor,
            key: CustodyKey::derive(0, &secret.derive_link_key(id)),
            relays: coverage.get_audible_stations(id).to_vec(),
            random: ChaCha8Rng::seed_from_u64(id.0.into()),
            now_ms: start_ms,
            reading_count: 0,
        });
    }
    let mut logs = std::collections::BTreeMap::new();
    for station in deployment.list_local_stations()? {
        let data = Arc::new(OsFileSystem::open(station.get_data_directory())?);
        logs.insert(
            station.station,
            Log::open(data, "spool/cell-0", |_, _| {})?.0,
        );
    }
    for step_ms in (start_ms..=end_ms).step_by(STEP_MS as usize) {
        let is_sampling = step_ms < end_ms;
        let mut frames: Vec<_> = (devices.par_iter_mut())
            .flat_map_iter(|device| device.run_until(step_ms + STEP_MS, is_sampling, loss))
            .collect();
        frames.sort_by_key(|(time_ms, ..)| *time_ms);
        for (station, log) in &mut logs {
            let heard = frames.iter().filter(|(_, relay, _)| relay == station);
            heard.for_each(|(.., frame)| _ = log.append(frame));
            log.commit()?;
            if log.get_active_file_bytes() >= FILE_BYTES {
                log.rotate()?;
            }
        }
    }
    // A full buffer has no space for the blocks that would close a sensor's last windows.
    let count_readings = |device: &Device| {
        device.reading_count + 1 - u64::from(device.sensor.config().window_length)
    };
    let reading_count: u64 = devices.iter().map(count_readings).sum();
    println!("{reading_count} readings with all their witnesses");
    for (station, log) in &logs {
        println!(
            "station {}: {} frames, {} bytes",
            station.0,
            log.sequence(),
            log.size_bytes()
        );
    }
    Ok(())
}
