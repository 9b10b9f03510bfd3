//! Starts, kills, suspends and restarts the station processes of one machine, and damages their disks.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Deployment, StationDirectory};
use pastnet_protocol::StationId;
use pastnet_storage::{FileSystem, OsFileSystem};
use pastnet_supervisor::{Readiness, Service, Signal};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::sleep_until;
use crate::scenario::FaultKind;
use crate::schedule::Schedule;
use crate::timeline::Timeline;
use crate::topology::Topology;

const POLL_INTERVAL_MS: u64 = 20;
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// The time that a process gets to undo its unsynced writes after a power loss.
const POWER_LOSS_GRACE_MS: u64 = 200;
/// A process may notice a disk fault this long before the supervisor notices its exit.
const EXIT_DELAY_MS: u64 = 2_000;

struct StationProcess {
    directory: StationDirectory,
    service: Service,
    child: Option<Child>,
    is_paused: bool,
    /// Whether a corrupted byte excuses an exit.
    is_corrupted: bool,
    /// Whether the process has stopped because of a disk fault that is still active.
    has_failed: bool,
}

enum Action {
    /// Copies the data directories for the `old_disk` fault at this index.
    Snapshot(usize),
    StartFault(usize),
}

/// Dropping it kills the processes.
pub(super) struct Supervisor {
    executable: PathBuf,
    timeline: Arc<Timeline>,
    random: ChaCha8Rng,
    processes: BTreeMap<StationId, StationProcess>,
    actions: Schedule<Action>,
}

impl Supervisor {
    /// Prepares `stations`. Those that the timeline does not impair from within run the production command.
    pub fn new(
        executable: &Path,
        deployment: &Deployment,
        topology: &Topology,
        timeline: Arc<Timeline>,
        stations: Vec<StationDirectory>,
    ) -> Result<Self> {
        let mut processes = BTreeMap::new();
        for directory in stations {
            let mut service =
                Service::for_station(deployment, &directory, Some(&topology.registry));
            if timeline.needs_wrapper(directory.station) {
                let timeline_path = directory.get_directory().join("timeline.json");
                fs::write(
                    &timeline_path,
                    serde_json::to_vec(&timeline.extract_station_part(directory.station))?,
                )?;
                service.arguments = vec![
                    "scenario-station".into(),
                    directory.get_directory().into(),
                    timeline_path.into(),
                ];
            }
            let process = StationProcess {
                directory,
                service,
                child: None,
                is_paused: false,
                is_corrupted: false,
                has_failed: false,
            };
            processes.insert(process.directory.station, process);
        }
        let mut actions = Schedule::default();
        for (fault_index, fault) in timeline
            .faults
            .iter()
            .enumerate()
            .filter(|(_, fault)| fault.start_ms >= get_wall_time_ms())
        {
            if let FaultKind::OldDisk { age } = fault.kind {
                actions.push(fault.start_ms - age.ms, Action::Snapshot(fault_index));
            }
            actions.push(fault.start_ms, Action::StartFault(fault_index));
        }
        Ok(Self {
            executable: executable.to_owned(),
            random: timeline.create_random("supervisor", 0),
            timeline,
            processes,
            actions,
        })
    }

    /// Starts every station and waits until all serve.
    pub fn start_stations(&mut self) -> Result<()> {
        for process in self.processes.values_mut() {
            process.child = Some(process.service.spawn_process(&self.executable)?);
        }
        let services: Vec<_> = self
            .processes
            .values()
            .map(|process| process.service.clone())
            .collect();
        let deadline = std::time::Instant::now() + START_TIMEOUT;
        for service in &services {
            while service.probe_readiness()? != Readiness::Serving {
                ensure!(
                    std::time::Instant::now() < deadline,
                    "{} does not serve after {START_TIMEOUT:?}; see {}",
                    service.name,
                    service.log_path.display()
                );
                sleep_until(get_wall_time_ms() + POLL_INTERVAL_MS);
            }
        }
        Ok(())
    }

    /// Follows the timeline until `is_stopping`. Calls `report_exit` when a process ends without a fault.
    pub fn supervise(
        &mut self,
        is_stopping: &AtomicBool,
        mut report_exit: impl FnMut(String),
    ) -> Result<()> {
        while !is_stopping.load(Ordering::Acquire) {
            let now_ms = get_wall_time_ms();
            while let Some(action) = self.actions.pop_due(now_ms) {
                self.perform_action(action)?;
            }
            for process in self.processes.values_mut() {
                if let Some(detail) = process.collect_exit(&self.timeline, get_wall_time_ms())? {
                    report_exit(detail);
                }
                process.follow_timeline(&self.executable, &self.timeline, now_ms)?;
            }
            sleep_until(now_ms + POLL_INTERVAL_MS);
        }
        Ok(())
    }

    fn perform_action(&mut self, action: Action) -> Result<()> {
        let (Action::Snapshot(fault_index) | Action::StartFault(fault_index)) = action;
        let fault = &self.timeline.faults[fault_index];
        if matches!(
            (&action, &fault.kind),
            (
                Action::StartFault(_),
                FaultKind::PowerLoss {
                    after_disk_calls: None,
                    ..
                }
            )
        ) {
            sleep_until(fault.start_ms + POWER_LOSS_GRACE_MS);
        }
        for process in self
            .processes
            .values_mut()
            .filter(|process| fault.stations.contains(&process.directory.station))
        {
            let data_directory = process.directory.get_data_directory();
            let snapshot_directory = process
                .directory
                .get_directory()
                .join(format!("data-snapshot-{fault_index}"));
            if matches!(action, Action::Snapshot(_)) {
                process.set_paused(true)?;
                copy_directory(&data_directory, &snapshot_directory)?;
                continue;
            }
            if fault.kind.stops_station() {
                process.kill_child()?;
            }
            match fault.kind {
                FaultKind::EmptyDisk {} => fs::remove_dir_all(&data_directory)?,
                FaultKind::DeletedSegments {} => {
                    for name in
                        list_files(&data_directory).filter(|name| name.contains("/segments/"))
                    {
                        fs::remove_file(data_directory.join(name))?;
                    }
                }
                FaultKind::OldDisk { .. } => {
                    fs::remove_dir_all(&data_directory)?;
                    fs::rename(&snapshot_directory, &data_directory)?;
                }
                FaultKind::CorruptDisk { .. } => {
                    corrupt_random_byte(&data_directory, &mut self.random)?;
                    process.is_corrupted = true;
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl StationProcess {
    /// Reaps the process if it has ended, and describes the exit if no fault explains it.
    fn collect_exit(&mut self, timeline: &Timeline, now_ms: u64) -> Result<Option<String>> {
        let Some(status) = self
            .child
            .as_mut()
            .map(Child::try_wait)
            .transpose()?
            .flatten()
        else {
            return Ok(None);
        };
        self.child = None;
        self.has_failed = timeline.faults.iter().any(|fault| {
            (fault.kind.fails_disk() || fault.kind.stops_station())
                && fault.stations.contains(&self.directory.station)
                && (fault.start_ms..fault.end_ms.saturating_add(EXIT_DELAY_MS)).contains(&now_ms)
        });
        let is_retired = status.success()
            && timeline
                .list_station_faults(self.directory.station, now_ms)
                .any(FaultKind::is_succession);
        let is_expected = is_retired
            || (status.code() == Some(1)
                && (self.has_failed || std::mem::take(&mut self.is_corrupted)));
        Ok((!is_expected).then(|| {
            format!(
                "{} stopped without a fault ({status}): {}",
                self.service.name,
                self.service.read_last_error()
            )
        }))
    }

    fn follow_timeline(
        &mut self,
        executable: &Path,
        timeline: &Timeline,
        now_ms: u64,
    ) -> Result<()> {
        let station = self.directory.station;
        let has_fault = |predicate: fn(&FaultKind) -> bool| {
            timeline.list_station_faults(station, now_ms).any(predicate)
        };
        self.has_failed &= has_fault(FaultKind::fails_disk);
        if self.child.is_none()
            && !self.has_failed
            && !has_fault(|kind| kind.stops_station() || kind.is_succession())
        {
            self.child = Some(self.service.spawn_process(executable)?);
            self.is_paused = false;
        }
        self.set_paused(has_fault(|kind| matches!(kind, FaultKind::Pause {})))
    }

    fn set_paused(&mut self, is_paused: bool) -> Result<()> {
        if is_paused != self.is_paused
            && self.service.send_signal(if is_paused {
                Signal::STOP
            } else {
                Signal::CONT
            })?
        {
            self.is_paused = is_paused;
        }
        Ok(())
    }

    fn kill_child(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            child
                .kill()
                .and_then(|()| child.wait())
                .with_context(|| format!("cannot kill {}", self.service.name))?;
        }
        Ok(())
    }
}

impl Drop for StationProcess {
    fn drop(&mut self) {
        if let Err(error) = self.kill_child() {
            tracing::error!("{error:#}");
        }
    }
}

/// Iterates over the paths of the files under `directory`, relative to it.
fn list_files(directory: &Path) -> impl Iterator<Item = String> {
    let entries = walkdir::WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .flatten();
    entries
        .filter(|entry| entry.file_type().is_file())
        .filter_map(move |entry| {
            Some(
                entry
                    .path()
                    .strip_prefix(directory)
                    .ok()?
                    .to_str()?
                    .to_owned(),
            )
        })
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let (source_files, destination_files) = (
        OsFileSystem::open(source)?,
        OsFileSystem::open(destination)?,
    );
    for name in list_files(source) {
        if let Some(bytes) = source_files.read_file(&name)? {
            destination_files.create_file(&name)?.write_at(0, &bytes)?;
        }
    }
    Ok(())
}

/// Inverts a random byte, before any trailing zeros, of a random file under `directory`.
fn corrupt_random_byte(directory: &Path, random: &mut ChaCha8Rng) -> Result<()> {
    let files = OsFileSystem::open(directory)?;
    let candidates: Vec<_> = list_files(directory)
        .filter_map(|name| {
            Some((
                files
                    .read_file(&name)
                    .ok()??
                    .iter()
                    .rposition(|byte| *byte != 0)?,
                name,
            ))
        })
        .collect();
    if let Some((last_offset, name)) = candidates.choose(random)
        && let Some(file) = files.open_file(name)?
    {
        let offset = random.random_range(0..=*last_offset as u64);
        file.write_at(offset, &[!file.read_range(offset, 1)?[0]])?;
    }
    Ok(())
}
