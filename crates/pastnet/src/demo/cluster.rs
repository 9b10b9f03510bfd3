//! The demo's temporary deployment and its processes.

use std::collections::BTreeMap;
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pastnet_client::{Query, Reading};
use pastnet_deployment::{Deployment, DeploymentSpec};
use pastnet_protocol::SensorId;
use pastnet_supervisor::{Service, start_services, stop_services};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tempfile::TempDir;

use crate::connection::Connection;

/// Long enough for a loaded machine.
pub(super) const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Readings by sensor, in index order.
pub(super) type Readings = BTreeMap<SensorId, Vec<Reading>>;

/// Dropping it stops the processes and removes the directory, unless it is kept.
pub(super) struct Cluster {
    pub(super) connection: Connection,
    pub(super) stations: Vec<Service>,
    /// Set by a termination signal.
    pub(super) is_interrupted: Arc<AtomicBool>,
    children: Vec<Child>,
    directory: Option<TempDir>,
}

impl Cluster {
    pub(super) fn create(spec: &DeploymentSpec) -> Result<Self> {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
        }
        let directory = TempDir::with_prefix("pastnet-demo-")?;
        let deployment = Deployment::create(directory.path(), spec)?;
        let connection = Connection::open(deployment.get_directory())?;
        let stations =
            Service::list_stations(&deployment, Some(&connection.client.get_registry()))?;
        Ok(Self {
            connection,
            stations,
            is_interrupted,
            children: Vec::new(),
            directory: Some(directory),
        })
    }

    /// Starts the stations that are not running, and waits until they serve.
    pub(super) fn start_stations(&mut self) -> Result<()> {
        self.children
            .extend(start_services(&std::env::current_exe()?, &self.stations, TIMEOUT)?.children);
        self.check_interruption()
    }

    /// Starts the gateway, and leaves the processes and the directory behind.
    pub(super) fn keep_running(&mut self) -> Result<()> {
        start_services(
            &std::env::current_exe()?,
            &[Service::for_gateway(&self.connection.deployment)],
            TIMEOUT,
        )?;
        drop(self.directory.take().map(TempDir::keep));
        Ok(())
    }

    pub(super) fn check_interruption(&self) -> Result<()> {
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    /// Polls until `poll` returns a value.
    pub(super) fn wait_for<T>(
        &self,
        description: &str,
        mut poll: impl FnMut() -> Option<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            if let Some(value) = poll() {
                return Ok(value);
            }
            self.check_interruption()?;
            ensure!(
                Instant::now() < deadline,
                "timed out after {TIMEOUT:?} waiting for {description}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Queries all sensors until a quorum returns readings that `is_complete` accepts.
    pub(super) fn wait_for_readings(
        &self,
        description: &str,
        is_complete: impl Fn(&Readings) -> bool,
    ) -> Result<Readings> {
        let sensors: Vec<SensorId> = self
            .connection
            .client
            .get_registry()
            .list_sensors()
            .map(|(sensor, _)| sensor)
            .collect();
        self.wait_for(description, || {
            let mut readings = Readings::new();
            for page in self
                .connection
                .read_pages(Query::new(sensors.clone(), 0, u64::MAX))
            {
                for series in page.ok()?.series {
                    readings
                        .entry(series.sensor)
                        .or_default()
                        .extend(series.readings);
                }
            }
            Some(readings).filter(&is_complete)
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.directory.is_none() {
            return;
        }
        self.stations
            .push(Service::for_gateway(&self.connection.deployment));
        if let Err(error) = stop_services(&self.stations) {
            tracing::warn!("cannot stop the demo's processes: {error:#}");
        }
        for child in &mut self.children {
            // A child that has not yet taken its lock is invisible to `stop_services`.
            drop(child.kill());
            drop(child.wait());
        }
    }
}
