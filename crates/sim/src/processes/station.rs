//! The process of a station that a scenario impairs from within.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use pastnet_deployment::StationDirectory;
use pastnet_station::{NodeEnvironment, SystemClock, run_station_with};

use super::disk::FaultyDisk;
use crate::station::FaultyStation;
use crate::timeline::Timeline;

/// Runs the station in `directory` in the foreground, under the timeline that a scenario run wrote to
/// `timeline_path`.
pub fn run_faulty_station(directory: &Path, timeline_path: &Path) -> Result<()> {
    let describe = || format!("cannot load timeline {}", timeline_path.display());
    let timeline: Timeline =
        serde_json::from_slice(&std::fs::read(timeline_path).with_context(describe)?)
            .with_context(describe)?;
    let timeline = Arc::new(timeline);
    run_station_with(
        &StationDirectory::open(directory)?,
        SystemClock::default(),
        |NodeEnvironment {
             config,
             keys,
             data,
             now,
         }| {
            let disk = FaultyDisk::start(timeline.clone(), config.station);
            Ok(FaultyStation::open(
                config,
                disk.wrap_file_system(keys),
                disk.wrap_file_system(data),
                now,
                timeline,
            )?)
        },
    )
}
