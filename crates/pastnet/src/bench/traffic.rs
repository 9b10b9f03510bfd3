//! The uneven traffic, and the record of what the sensors took.

use std::sync::Arc;

use pastnet_deployment::{DeploymentSpec, SensorClass};
use pastnet_evidence::Registry;
use pastnet_fleet::{AckedReading, Pace, SensorConfig, SensorInfo, TakenReading, Workload};
use pastnet_protocol::{Decimal, SensorId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::latency::LatencyHistogram;
use super::{BenchOptions, Load};

/// Shares of the sensors and their sample periods relative to the mean. The first class takes 10% of
/// the readings, and the weighted rates add up to 1.
const PACED_CLASSES: [(f64, f64); 3] = [(0.005, 0.05), (0.8525, 1.0), (0.1425, 3.0)];
/// The first class is located at this share of the stations.
const BUSY_STATION_SHARE: f64 = 0.02;
const QUIET_PERIOD_MS: u64 = 10_000;
/// The registered period of the saturating sensors, which only the planner uses.
const SATURATING_PERIOD_MS: u64 = 100;
/// Fixed, so that the figures of different releases measure the same load.
const SATURATED_WINDOW_LENGTH: u8 = 5;
/// How long after the kill the acks are also recorded separately.
const KILL_WINDOW_MS: u64 = 10_000;

/// Returns the deployment to provision.
pub(crate) fn build_spec(options: &BenchOptions) -> DeploymentSpec {
    let create_class = |count, sample_period_ms, window_length| SensorClass {
        count,
        sample_period_ms,
        window_length,
        ..SensorClass::default()
    };
    let total = options.sensor_count;
    let classes: Vec<SensorClass> = match options.load {
        Load::Paced {
            readings_per_second,
        } => {
            let mean_period_ms = 1000.0 * total as f64 / readings_per_second;
            let mut counts = PACED_CLASSES.map(|(share, _)| (share * total as f64) as usize);
            counts[1] = total - counts[0] - counts[2];
            let periods_ms =
                PACED_CLASSES.map(|(_, factor)| (factor * mean_period_ms).round() as u64);
            (0..3)
                .map(|index| create_class(counts[index], periods_ms[index], options.window_length))
                .collect()
        }
        Load::Saturated => {
            let window_length = options.window_length.or(Some(SATURATED_WINDOW_LENGTH));
            vec![
                create_class(total.div_ceil(2), SATURATING_PERIOD_MS, window_length),
                create_class(total / 2, QUIET_PERIOD_MS, window_length),
            ]
        }
    };
    let mut spec = DeploymentSpec::generate_with_classes(options.station_count, &classes);
    spec.parameters.seal_interval_ms = options.seal_interval_ms;
    spec.parameters.witness_length = options.witness_length;
    if options.load != Load::Saturated {
        let busy_station_count =
            (options.station_count as f64 * BUSY_STATION_SHARE).ceil() as usize;
        let busy_stations = spec.stations[..busy_station_count].iter().cycle();
        for (sensor, station) in spec.sensors[..classes[0].count]
            .iter_mut()
            .zip(busy_stations)
        {
            sensor.coordinates = station.coordinates;
        }
    }
    spec
}

/// The pace of every sensor.
#[derive(Clone, Debug)]
pub(crate) struct Traffic {
    saturating_sensors: Arc<FxHashSet<SensorId>>,
    blocks_per_frame: u8,
    load: Load,
}

impl Traffic {
    pub fn new(options: &BenchOptions, registry: &Registry) -> Self {
        let saturating_sensors = registry
            .list_sensors()
            .filter(|(_, sensor)| {
                options.load == Load::Saturated && sensor.sample_period_ms == SATURATING_PERIOD_MS
            })
            .map(|(id, _)| id);
        Self {
            saturating_sensors: Arc::new(saturating_sensors.collect()),
            blocks_per_frame: options.blocks_per_frame,
            load: options.load,
        }
    }

    pub fn configure_sensor(&self, config: &mut SensorConfig) {
        match self.load {
            Load::Paced { .. } => config.min_blocks_per_frame = self.blocks_per_frame,
            Load::Saturated => config.max_blocks_per_frame = self.blocks_per_frame,
        }
    }
}

/// One reading. Times are milliseconds relative to the start of the load.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TakenRecord {
    pub timestamp_offset_ms: i32,
    pub taken_offset_ms: i32,
    pub is_acked: bool,
}

/// The readings of one sensor, by index. Their values follow from [`pastnet_fleet::generate_value`].
#[derive(Clone, Debug, Default)]
pub(crate) struct SensorRecord {
    pub start_ms: u64,
    pub readings: Vec<TakenRecord>,
    is_saturating: bool,
}

impl SensorRecord {
    pub fn get_timestamp_ms(&self, reading: &TakenRecord) -> u64 {
        self.start_ms
            .saturating_add_signed(reading.timestamp_offset_ms.into())
    }
}

/// The workload of one generator thread.
pub(crate) struct Recorder {
    traffic: Traffic,
    pub start_ms: u64,
    /// Without the time for which a sensor streams a reading before it asks for the ack.
    pub last_ack_ms: u64,
    kill_at_ms: u64,
    pub sensors: FxHashMap<SensorId, SensorRecord>,
    pub ack_latency: LatencyHistogram,
    /// Of the sensors on a grid.
    pub quiet_ack_latency: LatencyHistogram,
    pub ack_latency_after_kill: LatencyHistogram,
}

impl Recorder {
    pub fn new(traffic: &Traffic, start_ms: u64, kill_at_ms: u64) -> Self {
        Self {
            traffic: traffic.clone(),
            start_ms,
            last_ack_ms: start_ms,
            kill_at_ms,
            sensors: FxHashMap::default(),
            ack_latency: LatencyHistogram::default(),
            quiet_ack_latency: LatencyHistogram::default(),
            ack_latency_after_kill: LatencyHistogram::default(),
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.sensors.extend(other.sensors);
        self.last_ack_ms = self.last_ack_ms.max(other.last_ack_ms);
        self.ack_latency.add_histogram(&other.ack_latency);
        self.quiet_ack_latency
            .add_histogram(&other.quiet_ack_latency);
        self.ack_latency_after_kill
            .add_histogram(&other.ack_latency_after_kill);
        self
    }

    /// Counts the readings taken between two Unix times.
    pub fn count_taken(&self, from_ms: u64, to_ms: u64) -> u64 {
        let range = self.compute_offset_ms(from_ms)..self.compute_offset_ms(to_ms);
        let readings = self.sensors.values().flat_map(|sensor| &sensor.readings);
        readings
            .filter(|reading| range.contains(&reading.taken_offset_ms))
            .count() as u64
    }

    fn compute_offset_ms(&self, time_ms: u64) -> i32 {
        time_ms.wrapping_sub(self.start_ms) as i32
    }
}

impl Workload for Recorder {
    fn get_pace(&mut self, sensor: &SensorInfo) -> Pace {
        let is_saturating = self.traffic.saturating_sensors.contains(&sensor.id);
        let record = SensorRecord {
            start_ms: self.start_ms,
            readings: Vec::new(),
            is_saturating,
        };
        self.sensors.insert(sensor.id, record);
        match is_saturating {
            true => Pace::Saturate {
                readings_per_turn: self.traffic.blocks_per_frame.into(),
            },
            false => Pace::Grid,
        }
    }

    fn on_taken(
        &mut self,
        sensor: &SensorInfo,
        reading: TakenReading,
        _: &[Option<Decimal>],
        at_ms: u64,
    ) {
        let record = TakenRecord {
            timestamp_offset_ms: self.compute_offset_ms(reading.timestamp_ms),
            taken_offset_ms: self.compute_offset_ms(at_ms),
            is_acked: false,
        };
        let readings = &mut self.sensors.entry(sensor.id).or_default().readings;
        assert_eq!(
            reading.index as usize,
            readings.len(),
            "a new sensor's indices are consecutive"
        );
        readings.push(record);
    }

    fn on_acked(&mut self, sensor: &SensorInfo, acked: AckedReading) {
        let AckedReading {
            index,
            at_ms,
            requested_at_ms,
        } = acked;
        let acked_offset_ms = self.compute_offset_ms(at_ms);
        let record = self.sensors.entry(sensor.id).or_default();
        let Some(reading) = record.readings.get_mut(index as usize) else {
            return;
        };
        reading.is_acked = true;
        let latency_ms = match requested_at_ms {
            Some(requested_at_ms) => at_ms.saturating_sub(requested_at_ms),
            None => (acked_offset_ms - reading.taken_offset_ms).max(0) as u64,
        };
        let taken_ms = (self.start_ms).saturating_add_signed(reading.taken_offset_ms.into());
        self.last_ack_ms = self.last_ack_ms.max(taken_ms + latency_ms);
        self.ack_latency.record_latency(latency_ms);
        if !record.is_saturating {
            self.quiet_ack_latency.record_latency(latency_ms);
        }
        if at_ms >= self.kill_at_ms && at_ms - latency_ms < self.kill_at_ms + KILL_WINDOW_MS {
            self.ack_latency_after_kill.record_latency(latency_ms);
        }
    }
}
