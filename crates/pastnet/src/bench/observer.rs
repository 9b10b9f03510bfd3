//! A reader that polls some sensors during the load and notes when their readings become verified.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pastnet_client::{Client, Query};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::Verdict;
use pastnet_protocol::{CellId, SensorId};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio::time::{Instant, MissedTickBehavior};

use super::BenchOptions;
use super::latency::LatencyHistogram;
use super::traffic::Recorder;

/// The verification deadline of the main job.
const DEADLINE_MS: u64 = 60_000;
/// Polls do not reach further back, so an older reading is never observed.
const MAX_LOOKBACK_MS: u64 = 2 * DEADLINE_MS;

/// The verification of the observed sensors' readings.
#[derive(Default)]
pub(crate) struct Verification {
    pub reading_count: u64,
    pub within_deadline_count: u64,
    /// From a reading's timestamp to the poll that returned it as verified. A reading that no poll
    /// returned counts as [`MAX_LOOKBACK_MS`].
    pub latency: LatencyHistogram,
}

#[derive(Default)]
struct Progress {
    /// By index, for the readings seen as verified.
    latencies_ms: Vec<Option<u32>>,
    /// All readings before this index were seen as verified.
    next_index: usize,
    /// The timestamp of the reading before `next_index`.
    settled_ms: u64,
}

pub(crate) struct Observer {
    tasks: Vec<JoinHandle<BTreeMap<SensorId, Progress>>>,
    is_finishing: Arc<AtomicBool>,
}

impl Observer {
    /// Starts one task per cell. The observed sensors are evenly spaced over all sensors.
    pub fn start(runtime: &Runtime, client: &Client, options: &BenchOptions) -> Self {
        let sensors: Vec<SensorId> = client
            .get_registry()
            .list_sensors()
            .map(|(id, _)| id)
            .collect();
        let count = options.observed_sensor_count.min(sensors.len());
        let mut cells = BTreeMap::<CellId, Vec<SensorId>>::new();
        for sensor in (0..count).map(|index| sensors[index * sensors.len() / count]) {
            cells.entry(sensor.cell()).or_default().push(sensor);
        }
        let is_finishing = Arc::new(AtomicBool::new(false));
        let (cell_count, interval) = (cells.len() as u32, options.poll_interval);
        let spawn_task = |(sensors, index): (Vec<SensorId>, u32)| {
            let delay = interval * index / cell_count;
            runtime.spawn(observe_cell(
                client.clone(),
                sensors,
                delay,
                interval,
                is_finishing.clone(),
            ))
        };
        Self {
            tasks: cells.into_values().zip(0..).map(spawn_task).collect(),
            is_finishing,
        }
    }

    /// Polls once more and compares the observations with what the sensors took.
    pub fn finish(self, runtime: &Runtime, recorder: &Recorder) -> Verification {
        self.is_finishing.store(true, Ordering::Relaxed);
        let mut verification = Verification::default();
        for task in self.tasks {
            for (sensor, progress) in runtime.block_on(task).expect("the observer does not panic") {
                for index in 0..recorder
                    .sensors
                    .get(&sensor)
                    .map_or(0, |record| record.readings.len())
                {
                    let latency_ms = progress.latencies_ms.get(index).copied().flatten();
                    let latency_ms = latency_ms.map_or(MAX_LOOKBACK_MS, u64::from);
                    verification.reading_count += 1;
                    verification.within_deadline_count += u64::from(latency_ms <= DEADLINE_MS);
                    verification.latency.record_latency(latency_ms);
                }
            }
        }
        verification
    }
}

async fn observe_cell(
    client: Client,
    sensors: Vec<SensorId>,
    delay: Duration,
    interval: Duration,
    is_finishing: Arc<AtomicBool>,
) -> BTreeMap<SensorId, Progress> {
    let mut progress: BTreeMap<_, _> = sensors
        .iter()
        .map(|sensor| (*sensor, Progress::default()))
        .collect();
    let mut timer = tokio::time::interval_at(Instant::now() + delay, interval);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        timer.tick().await;
        let is_last_poll = is_finishing.load(Ordering::Relaxed);
        let settled_ms = progress
            .values()
            .map(|progress| progress.settled_ms)
            .min()
            .unwrap_or(0);
        let from_ms = settled_ms.max(get_wall_time_ms() - MAX_LOOKBACK_MS);
        let mut pages = client.read(Query::new(sensors.clone(), from_ms, u64::MAX));
        while let Some(Ok(page)) = pages.next().await {
            let now_ms = get_wall_time_ms();
            for series in &page.series {
                let progress = progress.entry(series.sensor).or_default();
                for reading in series
                    .readings
                    .iter()
                    .filter(|reading| reading.verdict == Verdict::Verified)
                {
                    let index = reading.index as usize;
                    progress
                        .latencies_ms
                        .resize(progress.latencies_ms.len().max(index + 1), None);
                    progress.latencies_ms[index]
                        .get_or_insert(now_ms.saturating_sub(reading.timestamp_ms) as u32);
                    if index == progress.next_index {
                        (progress.next_index, progress.settled_ms) =
                            (index + 1, reading.timestamp_ms);
                    }
                }
            }
        }
        if is_last_poll {
            return progress;
        }
    }
}
