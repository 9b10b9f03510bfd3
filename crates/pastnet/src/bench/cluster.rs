//! The temporary deployment and its station processes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Deployment, DeploymentSpec};
use pastnet_evidence::Registry;
use pastnet_protocol::StationId;
use pastnet_station::TUNING_FILE_NAME;
use pastnet_station::report::StationReport;
use pastnet_supervisor::{Service, Signal, start_services, stop_services};
use rayon::prelude::*;
use tempfile::TempDir;

use super::BenchOptions;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(120);

/// The counters of every station at one time.
pub(crate) struct Snapshot {
    pub at_ms: u64,
    pub reports: BTreeMap<StationId, StationReport>,
}

impl Snapshot {
    /// Sums a counter over all stations.
    pub fn sum_counter(&self, get_counter: impl Fn(&StationReport) -> f64) -> f64 {
        self.reports.values().map(get_counter).sum()
    }
}

/// Dropping it kills the stations and removes the deployment.
pub(crate) struct BenchCluster {
    pub deployment: Deployment,
    pub registry: Registry,
    pub provisioning_time: Duration,
    pub start_time: Duration,
    services: BTreeMap<StationId, Service>,
    /// The last reports of the killed stations.
    killed: BTreeMap<StationId, StationReport>,
    children: Vec<Child>,
    _directory: TempDir,
}

impl BenchCluster {
    pub fn start(executable: &Path, options: &BenchOptions, spec: &DeploymentSpec) -> Result<Self> {
        let started_at = Instant::now();
        let directory = TempDir::with_prefix_in("pastnet-bench-", &options.directory)
            .with_context(|| {
                format!(
                    "cannot create a directory in {}",
                    options.directory.display()
                )
            })?;
        let deployment = Deployment::create(&directory.path().join("deployment"), spec)?;
        let provisioning_time = started_at.elapsed();
        let registry = deployment.load_registry()?;
        let mut services = BTreeMap::new();
        for station in deployment.list_local_stations()? {
            std::fs::write(
                station.get_directory().join(TUNING_FILE_NAME),
                options.tuning.join("\n"),
            )?;
            services.insert(
                station.station,
                Service::for_station(&deployment, &station, Some(&registry)),
            );
        }
        let mut cluster = Self {
            deployment,
            registry,
            provisioning_time,
            start_time: Duration::ZERO,
            services,
            killed: BTreeMap::new(),
            children: Vec::new(),
            _directory: directory,
        };
        tracing::info!(
            "starting {} stations in {}",
            options.station_count,
            cluster.deployment.get_directory().display()
        );
        let started_at = Instant::now();
        let outcome = start_services(executable, &cluster.list_services(), START_TIMEOUT)?;
        (cluster.children, cluster.start_time) = (outcome.children, started_at.elapsed());
        ensure!(
            outcome.catching_up.is_empty(),
            "not serving: {}",
            outcome.catching_up.join(", ")
        );
        Ok(cluster)
    }

    /// Fails if a station other than the killed ones does not answer.
    pub fn take_snapshot(&self) -> Result<Snapshot> {
        let fetch_report = |(station, service): (&StationId, &Service)| {
            let report = match self.killed.get(station) {
                Some(report) => report.clone(),
                None => service.fetch_report(REPORT_TIMEOUT).with_context(|| {
                    format!("{} failed ({})", service.name, service.read_last_error())
                })?,
            };
            Ok((*station, report))
        };
        let at_ms = get_wall_time_ms();
        Ok(Snapshot {
            at_ms,
            reports: self
                .services
                .par_iter()
                .map(fetch_report)
                .collect::<Result<_>>()?,
        })
    }

    /// Kills the `count` relays that have heard the most frames, passing over any whose loss would
    /// leave a cell without a quorum or a sensor without a relay.
    pub fn kill_busiest_stations(&mut self, count: usize) -> Result<()> {
        if count == 0 {
            return Ok(());
        }
        let mut candidates: Vec<_> = self.take_snapshot()?.reports.into_iter().collect();
        candidates.sort_by_key(|(_, report)| std::cmp::Reverse(report.radio.received_datagrams));
        let groups = self.list_failure_groups()?;
        for (station, report) in candidates {
            let is_tolerated = |(stations, max_failures): &(Vec<StationId>, usize)| {
                let is_down =
                    |member: &&StationId| **member == station || self.killed.contains_key(member);
                stations.iter().filter(is_down).count() <= *max_failures
            };
            if self.killed.len() < count && groups.iter().all(is_tolerated) {
                self.services[&station].send_signal(Signal::KILL)?;
                self.killed.insert(station, report);
            }
        }
        let killed_count = self.killed.len();
        ensure!(
            killed_count == count,
            "only {killed_count} stations can fail; expected {count}"
        );
        Ok(())
    }

    /// Lists each cell and each set of audible stations with the failures that it tolerates.
    fn list_failure_groups(&self) -> Result<BTreeSet<(Vec<StationId>, usize)>> {
        let coverage = self.deployment.load_coverage()?;
        let relay_groups = self.registry.list_sensors().map(|(sensor, _)| {
            let relays = coverage.get_audible_stations(sensor);
            (relays.to_vec(), relays.len().saturating_sub(1))
        });
        let cell_groups = self.registry.list_cells().into_iter().map(|cell| {
            let members = self.registry.get_members(cell).unwrap_or_default();
            let stations = members.iter().map(|member| member.station).collect();
            (
                stations,
                usize::from(self.registry.parameters().quorum.f) - 1,
            )
        });
        Ok(relay_groups.chain(cell_groups).collect())
    }

    /// Returns the counters once no reading has been certified for more than a testimony interval.
    pub fn wait_for_certificates(&self, stop: &AtomicBool) -> Result<Snapshot> {
        let interval =
            Duration::from_millis(self.registry.parameters().testimony_interval_ms + 1000);
        let count_certified = |snapshot: &Snapshot| {
            snapshot.sum_counter(|report| {
                report
                    .status
                    .slots
                    .iter()
                    .map(|slot| slot.certified_readings as f64)
                    .sum()
            })
        };
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        let mut snapshot = self.take_snapshot()?;
        while Instant::now() < deadline && !stop.load(Ordering::Relaxed) {
            std::thread::sleep(interval);
            let previous = std::mem::replace(&mut snapshot, self.take_snapshot()?);
            if count_certified(&previous) == count_certified(&snapshot) {
                break;
            }
        }
        Ok(snapshot)
    }

    fn list_services(&self) -> Vec<Service> {
        self.services.values().cloned().collect()
    }
}

impl Drop for BenchCluster {
    fn drop(&mut self) {
        if let Err(error) = stop_services(&self.list_services()) {
            tracing::warn!("cannot stop the stations: {error:#}");
        }
        self.children
            .iter_mut()
            .for_each(|child| drop(child.wait()));
    }
}
