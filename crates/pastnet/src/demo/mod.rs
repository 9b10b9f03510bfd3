//! The guided demonstration on a real cluster. Every verdict that it prints comes from a quorum
//! read, and it fails if one is not as the text says.

mod cluster;
mod exhibit;
mod gauge;
mod output;
pub mod theft;

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use pastnet_client::Reading;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{RecordBody, Verdict};
use pastnet_fleet::{Fleet, Pace, RunOptions, Sensor, TakenReading};
use pastnet_gateway::get_gateway_url;
use pastnet_protocol::{Decimal, KEY_PERIOD_MS, Payload, SensorId};
use pastnet_supervisor::kill_service;
use pastnet_table::logger::LoggerColumn;

use self::cluster::{Cluster, Readings, TIMEOUT};
use self::gauge::{GAUGES, Gauge};
use self::output::{format_time, print_heading, print_line, print_readings, print_text};
use self::theft::StolenSensor;
use crate::declaration::{group_sensor_declarations, sign_records};
use crate::replay_workload::{Replay, ReplaySource};

/// Five days of the gauge's 15-minute values.
const ROWS_PER_STEP: usize = 480;
const PACE: Pace = Pace::Bursts {
    interval_ms: 100,
    reading_count: 12,
};
/// The least time between the jammed reading and the theft.
const MIN_JAM_MS: u64 = 3_000;
const FORGED_VALUE: Decimal = Decimal::new(900, 0);

/// Runs the demonstration. With `keep_running`, the cluster and its gateway outlive the process.
pub fn run_demo(keep_running: bool) -> Result<()> {
    let mut demo = Demo::start()?;
    demo.show_verified_readings()?;
    demo.show_station_failures()?;
    let theft = demo.show_theft()?;
    demo.show_declaration(&theft)?;
    demo.show_clone_detection()?;
    let program = (std::env::args().next()).unwrap_or_else(|| "pastnet".to_owned());
    exhibit::show_exhibit(&demo.cluster, demo.sensors[0].0, &program)?;
    let Demo {
        mut cluster, fleet, ..
    } = demo;
    drop(fleet);
    if keep_running {
        cluster.keep_running()?;
        let deployment = &cluster.connection.deployment;
        print_heading("The cluster is still running");
        print_text(&format!("Dashboard: {}\n", get_gateway_url(deployment)));
        print_text(&format!(
            "export PASTNET_DEPLOYMENT={}\n\
             {program} query --sensor discharge\n\
             {program} log\n\
             {program} down",
            deployment.get_directory().display()
        ));
    } else {
        drop(cluster);
        print_line("\nStopped the stations and removed the deployment.");
        print_line("`pastnet demo --keep` leaves the cluster running, with a dashboard.");
    }
    Ok(())
}

struct Demo {
    fleet: Fleet,
    cluster: Cluster,
    /// In the order of [`GAUGES`].
    sensors: Vec<(SensorId, LoggerColumn)>,
    streamed_row_count: usize,
}

struct Theft {
    at_ms: u64,
    /// The last genuine reading, then the rewritten, the backdated and the newly dated forgery.
    indices: [u32; 4],
}

impl Demo {
    fn start() -> Result<Self> {
        print_heading("1. Start seven base stations");
        let mut cluster = Cluster::create(&gauge::create_spec())?;
        cluster.start_stations()?;
        let connection = &cluster.connection;
        print_text(&format!(
            "Each is a process with its own keys and disk, in {}.\n\
             Every station is a notary for the four sensors, and five make a quorum.",
            connection.deployment.get_directory().display()
        ));
        let load_gauge =
            |gauge: &Gauge| Ok((connection.find_sensor(gauge.name)?, gauge.parse_column()?));
        let sensors = GAUGES.iter().map(load_gauge).collect::<Result<_>>()?;
        let fleet = Fleet::open(
            &connection.deployment,
            &connection.client.get_registry(),
            None,
        )?;
        Ok(Self {
            fleet,
            cluster,
            sensors,
            streamed_row_count: 0,
        })
    }

    fn show_verified_readings(&mut self) -> Result<()> {
        print_heading("2. Stream real gauge data");
        print_text(
            "The values are from USGS gauge 03287500 on the Kentucky River, taken anew now.\n\
             A sensor hides a one-way witness for each notary in its blocks and erases the key.",
        );
        let readings = self.stream_rows()?;
        let mut rows = Vec::new();
        for (gauge, (sensor, _)) in GAUGES.iter().zip(&self.sensors) {
            rows.extend(
                list_valued(&readings, *sensor)
                    .last()
                    .map(|reading| (gauge.name, reading, gauge.unit)),
            );
        }
        print_readings("sensor", &rows);
        print_text(&format!(
            "All {} readings are verified and equal the file's values.",
            ROWS_PER_STEP * GAUGES.len()
        ));
        Ok(())
    }

    fn show_station_failures(&mut self) -> Result<()> {
        print_heading("3. Kill two stations and keep streaming");
        let killed_stations = &self.cluster.stations[self.cluster.stations.len() - 2..];
        killed_stations.iter().try_for_each(kill_service)?;
        print_text(&format!(
            "Sent SIGKILL to {} and {}.",
            killed_stations[0].name, killed_stations[1].name
        ));
        self.stream_rows()?;
        print_text(&format!(
            "{} more readings are saved and verified, and none is lost.",
            ROWS_PER_STEP * GAUGES.len()
        ));
        self.cluster.start_stations()?;
        print_text("Both stations have restarted and caught up.");
        Ok(())
    }

    /// Has the gauges at `gauges` take `rows` of the file, and returns once those are acked.
    fn replay_rows(&mut self, gauges: Range<usize>, rows: Range<usize>) -> Result<()> {
        let progress = ProgressBar::new((rows.len() * gauges.len()) as u64);
        let sources = self.sensors[gauges].iter().map(|(sensor, column)| {
            (
                *sensor,
                ReplaySource {
                    values: &column.values[rows.clone()],
                    channel_index: 0,
                },
            )
        });
        let replay = Replay {
            sources: sources.collect(),
            pace: PACE,
            ack_timeout: TIMEOUT,
            progress,
        };
        let options = RunOptions {
            stop: self.cluster.is_interrupted.clone(),
            ..RunOptions::default()
        };
        let (report, _) = replay.run(&mut self.fleet, options)?;
        self.cluster.check_interruption()?;
        report.require_drained()
    }

    /// Streams the next rows, and waits until all rows so far are verified with the file's values.
    fn stream_rows(&mut self) -> Result<Readings> {
        let rows = self.streamed_row_count..self.streamed_row_count + ROWS_PER_STEP;
        self.replay_rows(0..GAUGES.len(), rows.clone())?;
        self.streamed_row_count = rows.end;
        self.cluster
            .wait_for_readings("the file's values to be verified", |readings| {
                self.sensors.iter().all(|(sensor, column)| {
                    let verified = list_valued(readings, *sensor)
                        .filter(|reading| reading.verdict == Verdict::Verified);
                    let values = verified.filter_map(|reading| {
                        Payload::decode(&reading.payload).ok()?.values().next()
                    });
                    values.eq(column.values[..rows.end].iter().copied())
                })
            })
    }

    fn show_theft(&mut self) -> Result<Theft> {
        print_heading("4. Steal the discharge sensor and forge readings");
        let (sensor_id, column) = &self.sensors[0];
        let mut sensor = self
            .fleet
            .get_sensor(*sensor_id)
            .context("the sensor is not in the fleet")?
            .clone();
        let true_value = column.values[self.streamed_row_count]
            .context("the sample has no value in this row")?;
        print_text(&format!(
            "A jammer holds back the next reading, {true_value} ft3/s, in the sensor's buffer."
        ));
        let jammed = self.run_jammed_sensor(&mut sensor, true_value)?;
        let (at_ms, mut thief) = (get_wall_time_ms(), StolenSensor::new(&sensor));
        print_text(&format!(
            "At {} a thief copies the sensor's memory, with every key, and reports {FORGED_VALUE} ft3/s\n\
             three times: over the buffered reading, backdated, and with the present time.",
            format_time(at_ms)
        ));
        thief.rewrite_reading(jammed.index, FORGED_VALUE)?;
        let backdated_index = thief.append_reading(jammed.timestamp_ms, &[Some(FORGED_VALUE)])?;
        let present_index = thief.append_reading(at_ms, &[Some(FORGED_VALUE)])?;
        let registry = self.cluster.connection.client.get_registry();
        thief.transmit_blocks(
            registry
                .list_stations()
                .next()
                .context("there is no station")?
                .radio_address,
        )?;
        let theft = Theft {
            at_ms,
            indices: [
                jammed.index - 1,
                jammed.index,
                backdated_index,
                present_index,
            ],
        };
        let verdicts = self.print_theft_readings(&theft, |verdict| verdict == Verdict::Verified)?;
        ensure!(
            !verdicts[1..3].contains(&Verdict::Verified),
            "a forgery of the past was verified"
        );
        print_text(
            "The past cannot be forged: the keys for that index and that time were erased.\n\
             The present can, until the theft is declared.",
        );
        Ok(theft)
    }

    /// Takes one reading, and runs the sensor without a radio until that key period has ended.
    fn run_jammed_sensor(&self, sensor: &mut Sensor, value: Decimal) -> Result<TakenReading> {
        restart_sensor(sensor)?;
        let jammed = sensor.take_reading(get_wall_time_ms(), &[Some(value)])?;
        let end_ms = (jammed.timestamp_ms + 1)
            .next_multiple_of(KEY_PERIOD_MS)
            .max(jammed.timestamp_ms + MIN_JAM_MS);
        self.cluster
            .wait_for("the sensor to erase its time key", || {
                let now_ms = get_wall_time_ms();
                sensor.handle_timeout(now_ms);
                let key_start_ms = u64::from(sensor.get_slot_keys(0).time_period) * KEY_PERIOD_MS;
                (now_ms >= end_ms && key_start_ms > jammed.timestamp_ms).then_some(jammed)
            })
    }

    fn show_declaration(&mut self, theft: &Theft) -> Result<()> {
        print_heading("5. Declare the theft");
        let (connection, sensor) = (&self.cluster.connection, self.sensors[0].0);
        let declarations =
            group_sensor_declarations(&[(sensor, theft.at_ms)], "Enclosure found open");
        let started_at = Instant::now();
        connection.write_records(&sign_records(
            connection,
            declarations
                .into_iter()
                .map(RecordBody::Declaration)
                .collect(),
            get_wall_time_ms(),
        )?)?;
        print_text(&format!(
            "An operator signs: discharge is compromised from {}.",
            format_time(theft.at_ms)
        ));
        self.print_theft_readings(theft, Verdict::is_tainted)?;
        let elapsed_ms = started_at.elapsed().as_millis();
        let readings = self.cluster.wait_for_readings("a quorum", |_| true)?;
        let verified_count = list_valued(&readings, sensor)
            .filter(|reading| reading.verdict == Verdict::Verified)
            .count();
        ensure!(
            verified_count == self.streamed_row_count,
            "{verified_count} readings are verified; expected {}",
            self.streamed_row_count
        );
        print_text(&format!(
            "The forgery was tainted within {elapsed_ms} ms. The sensor's {verified_count} earlier readings stay verified."
        ));
        Ok(())
    }

    fn show_clone_detection(&mut self) -> Result<()> {
        let (sensor, gauge) = (self.sensors[1].0, &GAUGES[1]);
        print_heading("6. Clone a sensor, and tell nobody");
        let mut clone = StolenSensor::new(
            self.fleet
                .get_sensor(sensor)
                .context("the sensor is not in the fleet")?,
        );
        let registry = self.cluster.connection.client.get_registry();
        let relay = registry
            .list_stations()
            .next()
            .context("there is no station")?
            .radio_address;
        let mut forge_reading = |cluster: &Cluster, is_expected: fn(Verdict) -> bool| {
            let index = clone.append_reading(get_wall_time_ms(), &[Some(FORGED_VALUE)])?;
            clone.transmit_blocks(relay)?;
            let is_forgery =
                |reading: &&Reading| reading.index == index && is_expected(reading.verdict);
            let readings = cluster
                .wait_for_readings("the verdict of the clone's reading", |readings| {
                    list_valued(readings, sensor).any(|reading| is_forgery(&reading))
                })?;
            list_valued(&readings, sensor)
                .find(is_forgery)
                .cloned()
                .context("the clone's reading is missing")
        };
        let unnoticed = forge_reading(&self.cluster, |verdict| verdict == Verdict::Verified)?;
        print_text(&format!(
            "A copy of {} sends a reading, and then the real sensor uses the same index.",
            gauge.name
        ));
        let started_at = Instant::now();
        self.replay_rows(1..2, self.streamed_row_count..self.streamed_row_count + 1)?;
        let finding_count = self.cluster.wait_for("the cell's declaration", || {
            let registry = self.cluster.connection.refresh_registry().ok()?;
            let (_, proof) = registry.find_cell_declaration(sensor)?;
            (proof.claim.at_ms <= get_wall_time_ms()).then_some(proof.findings.len())
        })?;
        let elapsed_s = started_at.elapsed().as_secs();
        let noticed = forge_reading(&self.cluster, Verdict::is_tainted)?;
        print_readings(
            "reading",
            &[
                ("clone, before", &unnoticed, gauge.unit),
                ("clone, after", &noticed, gauge.unit),
            ],
        );
        print_text(&format!(
            "{finding_count} stations found both readings genuine and incompatible. Within {elapsed_s} s their cell\n\
             declared the sensor by itself."
        ));
        Ok(())
    }

    /// Waits until the newly dated forgery has an expected verdict, then prints the theft's readings.
    fn print_theft_readings(
        &self,
        theft: &Theft,
        is_expected: impl Fn(Verdict) -> bool,
    ) -> Result<Vec<Verdict>> {
        let sensor = self.sensors[0].0;
        let readings =
            self.cluster
                .wait_for_readings("the verdict of the forgery", |readings| {
                    list_valued(readings, sensor).any(|reading| {
                        reading.index == theft.indices[3] && is_expected(reading.verdict)
                    })
                })?;
        let mut rows = Vec::new();
        for (label, index) in ["genuine", "rewritten", "backdated", "present time"]
            .into_iter()
            .zip(theft.indices)
        {
            let reading = list_valued(&readings, sensor).find(|reading| reading.index == index);
            rows.push((
                label,
                reading.with_context(|| format!("acked index {index} is missing"))?,
                GAUGES[0].unit,
            ));
        }
        print_readings("reading", &rows);
        Ok(rows.iter().map(|(_, reading, _)| reading.verdict).collect())
    }
}

/// Restarts `sensor` with Unix time as its monotonic clock, whatever clock drove it before.
pub fn restart_sensor(sensor: &mut Sensor) -> Result<()> {
    let mut state = [0; pastnet_sensor::MAX_STATE_BYTES];
    let length = sensor.save_state(&mut state);
    *sensor = Sensor::load_state(&state[..length])?;
    let now_ms = get_wall_time_ms();
    sensor.set_clock(now_ms, now_ms, 0);
    Ok(())
}

/// Iterates over the readings of `sensor` other than closing blocks.
fn list_valued(readings: &Readings, sensor: SensorId) -> impl Iterator<Item = &Reading> {
    let readings = readings.get(&sensor).into_iter().flatten();
    readings.filter(|reading| {
        Payload::decode(&reading.payload).is_ok_and(|payload| !payload.is_closing())
    })
}
