//! The settings of a benchmark run.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

/// How fast the sensors take readings.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Load {
    /// Every sensor samples on its grid, whatever the stations do.
    Paced { readings_per_second: f64 },
    /// Half of the sensors take readings as fast as they are acked; the others sample every 10 s.
    Saturated,
}

/// See `pastnet bench --help` for the meaning of each field.
#[derive(Clone, Debug, Serialize)]
pub struct BenchOptions {
    pub station_count: usize,
    pub sensor_count: usize,
    pub load: Load,
    pub duration: Duration,
    pub blocks_per_frame: u8,
    pub radio_loss: f64,
    pub killed_station_count: usize,
    pub seal_interval_ms: u64,
    pub window_length: Option<u8>,
    pub witness_length: u8,
    pub observed_sensor_count: usize,
    pub poll_interval: Duration,
    pub thread_count: Option<usize>,
    pub max_unacked_blocks: Option<usize>,
    pub starts_at_once: bool,
    pub relay_count: Option<NonZeroUsize>,
    /// The lines of every station's tuning file.
    pub tuning: Vec<String>,
    /// The parent of the temporary deployment.
    #[serde(skip)]
    pub directory: PathBuf,
    /// Setting it ends the run with an error.
    #[serde(skip)]
    pub stop: Arc<AtomicBool>,
}

impl BenchOptions {
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            self.sensor_count > 0,
            "the sensor count is 0; expected at least 1"
        );
        ensure!(
            self.blocks_per_frame > 0,
            "the blocks per frame are 0; expected at least 1"
        );
        let loss = self.radio_loss;
        ensure!(
            (0.0..1.0).contains(&loss),
            "the radio loss is {loss}; expected 0 up to 1"
        );
        let duration = self.duration;
        ensure!(
            (1..=86_400).contains(&duration.as_secs()),
            "the duration is {duration:?}; expected 1 s to 24 h"
        );
        if let Load::Paced {
            readings_per_second: rate,
        } = self.load
        {
            let limit = self.sensor_count as f64 * 10.0;
            ensure!(
                rate > 0.0 && rate <= limit,
                "the rate is {rate}; expected above 0 and at most {limit}, 10 per sensor"
            );
        }
        Ok(())
    }

    /// The generator threads. At saturation one thread feeds about three stations.
    pub(crate) fn get_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.thread_count.unwrap_or(match self.load {
            Load::Paced {
                readings_per_second,
            } => (readings_per_second / 20_000.0).ceil() as usize,
            Load::Saturated => (self.station_count / 3).min(core_count / 3).max(1),
        })
    }

    /// The peers of the saturated figure receive each reading once, too.
    pub(crate) fn get_relay_count(&self) -> NonZeroUsize {
        self.relay_count.unwrap_or(match self.load {
            Load::Paced { .. } => NonZeroUsize::MAX,
            Load::Saturated => NonZeroUsize::MIN,
        })
    }

    pub(crate) fn get_max_unacked_blocks(&self) -> usize {
        self.max_unacked_blocks.unwrap_or(1000 * self.station_count)
    }
}
