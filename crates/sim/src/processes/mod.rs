//! Runs a scenario on real station processes, sockets and disks.

mod clients;
mod disk;
mod monitor;
mod station;
pub(crate) mod succession;
mod supervisor;

use std::fs::File;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Deployment, StationAddresses, StationDirectory};

use pastnet_supervisor::{Service, raise_descriptor_limit, stop_services};

use crate::checker::Report;
use crate::history::{HistoryWriter, Rule};
use crate::recorder::Recorder;
use crate::scenario::Scenario;
use crate::timeline::Timeline;
use crate::topology::{Topology, create_deployment_spec};
use crate::workload::{RunContext, issue_sensors};
pub use station::run_faulty_station;
use supervisor::Supervisor;

/// Marks a deployment as made for a scenario. A run forks the sensors and signs declarations, so it
/// must never touch another deployment.
const SCENARIO_FILE_NAME: &str = "scenario.toml";
/// Marks a deployment whose sensors have already sent readings.
const USED_FILE_NAME: &str = "scenario.used";
/// The first of the three ports of each station on a named host.
const FIRST_PORT: usize = 20_000;
/// The first guess of the time that the stations need to start: a constant, and a share per station.
const START_DELAY_MS: (u64, u64) = (1_500, 25);

/// Provisions the deployment of `scenario` in `directory`. Stations go to `hosts` in turn, or to this
/// machine's loopback interface if there are none.
pub fn provision_deployment(
    scenario: &Scenario,
    directory: &Path,
    hosts: &[IpAddr],
) -> Result<Deployment> {
    ensure!(
        !Deployment::exists(directory),
        "{} already holds a deployment",
        directory.display()
    );
    let mut spec = create_deployment_spec(scenario)?;
    for (station_index, (station, host)) in spec
        .stations
        .iter_mut()
        .zip(hosts.iter().cycle())
        .enumerate()
    {
        let create_address = |offset: usize| {
            anyhow::Ok(SocketAddr::new(
                *host,
                u16::try_from(FIRST_PORT + 3 * (station_index / hosts.len()) + offset)?,
            ))
        };
        station.addresses = Some(StationAddresses {
            radio: create_address(0)?,
            backhaul: vec![create_address(1)?.to_string()],
            metrics: create_address(2)?,
        });
    }
    let deployment = Deployment::create(directory, &spec)?;
    let shape = &scenario.deployment;
    let settings = [
        (
            "batch_window_ms",
            shape.batch_window.map(|window| window.ms),
        ),
        ("max_spool_bytes", shape.max_spool_bytes),
        ("recent_history_ms", shape.recent_history.map(|it| it.ms)),
        ("history_pause_ms", shape.history_pause.map(|it| it.ms)),
    ];
    let lines = settings.map(|(key, value)| value.map(|value| format!("{key} = {value}\n")));
    let tuning = String::from_iter(lines.into_iter().flatten());
    for station in deployment.list_local_stations()? {
        let path = (station.get_directory()).join(pastnet_station::TUNING_FILE_NAME);
        std::fs::write(path, &tuning)?;
    }
    std::fs::write(directory.join(SCENARIO_FILE_NAME), scenario.to_toml()?)?;
    Ok(deployment)
}

/// A scenario and its provisioned deployment.
pub struct ProcessRun {
    scenario: Arc<Scenario>,
    deployment: Deployment,
    topology: Arc<Topology>,
    is_interrupted: Arc<AtomicBool>,
}

impl ProcessRun {
    /// Opens a result of [`provision_deployment`]. Setting `is_interrupted` ends a run with an error.
    pub fn open(
        scenario: Scenario,
        directory: &Path,
        is_interrupted: Arc<AtomicBool>,
    ) -> Result<Self> {
        let provisioned =
            Scenario::load(&directory.join(SCENARIO_FILE_NAME)).with_context(|| {
                format!("{} was not provisioned for a scenario", directory.display())
            })?;
        ensure!(
            (&provisioned.deployment, &provisioned.sensors)
                == (&scenario.deployment, &scenario.sensors),
            "{} was provisioned for other [deployment] or [[sensors]] tables",
            directory.display()
        );
        let deployment = Deployment::open(directory)?;
        let topology = Topology::new(
            &scenario,
            Arc::new(deployment.load_registry()?),
            &deployment.load_coverage()?,
        )?;
        raise_descriptor_limit();
        Ok(Self {
            scenario: Arc::new(scenario),
            deployment,
            topology: Arc::new(topology),
            is_interrupted,
        })
    }

    /// Runs the stations, as processes of `executable`, and the clients on this machine.
    pub fn run_all(&self, executable: &Path, writer: Option<HistoryWriter>) -> Result<Report> {
        let sensors = self.issue_sensors()?;
        let stations = self.deployment.list_local_stations()?;
        let mut delay_ms = START_DELAY_MS.0 + START_DELAY_MS.1 * stations.len() as u64;
        let (mut supervisor, timeline) = loop {
            let timeline = self.create_timeline(get_wall_time_ms() + delay_ms)?;
            let mut supervisor = Supervisor::new(
                executable,
                &self.deployment,
                &self.topology,
                timeline.clone(),
                stations.clone(),
            )?;
            supervisor.start_stations()?;
            if get_wall_time_ms() < timeline.start_ms {
                break (supervisor, timeline);
            }
            delay_ms *= 2;
        };
        let context = self.create_context(timeline, writer);
        let is_finished = AtomicBool::new(false);
        let report_exit = |detail| {
            context
                .recorder
                .record_violation(Rule::Liveness, detail, get_wall_time_ms())
        };
        let result = std::thread::scope(|scope| {
            let supervision = scope.spawn(|| supervisor.supervise(&is_finished, report_exit));
            let succession = scope.spawn(|| {
                succession::perform_successions(&context, &self.deployment, || {
                    is_finished.load(Ordering::Acquire)
                })
            });
            let result =
                clients::run_clients(&context, &self.deployment, sensors, &self.is_interrupted);
            is_finished.store(true, Ordering::Release);
            join_thread(supervision)
                .and(result)
                .and(join_thread(succession))
        });
        drop(supervisor);
        // Replacements start stations that the supervisor does not know.
        stop_services(&Service::list_stations(&self.deployment, None)?)?;
        result.and_then(|()| context.recorder.finish())
    }

    /// Runs the stations whose address is `host`, with their faults, until the run is interrupted.
    /// Faults that have already started are not repeated. Fails at the end if a station stopped without a fault.
    pub fn run_stations(&self, executable: &Path, host: IpAddr, start_ms: u64) -> Result<()> {
        let definitions = self.topology.registry.list_stations().filter(|station| {
            station
                .get_backhaul_socket_address()
                .is_some_and(|address| address.ip() == host)
        });
        let stations: Vec<StationDirectory> = definitions
            .map(|station| self.deployment.open_station(&station.name))
            .collect::<Result<_>>()?;
        ensure!(!stations.is_empty(), "no station has the address {host}");
        let mut supervisor = Supervisor::new(
            executable,
            &self.deployment,
            &self.topology,
            self.create_timeline(start_ms)?,
            stations,
        )?;
        let mut exit_count = 0;
        supervisor.supervise(&self.is_interrupted, |detail| {
            tracing::error!("{detail}");
            exit_count += 1;
        })?;
        ensure!(
            exit_count == 0,
            "{exit_count} station processes stopped without a fault"
        );
        Ok(())
    }

    /// Runs the sensors and readers against stations that run elsewhere. Without `start_ms` the workload
    /// starts as soon as the sensors are ready.
    pub fn run_clients(
        &self,
        start_ms: Option<u64>,
        writer: Option<HistoryWriter>,
    ) -> Result<Report> {
        ensure!(
            !self
                .scenario
                .faults
                .iter()
                .any(|fault| fault.kind.is_succession()),
            "`replace` and `recover` need all stations on this machine"
        );
        let sensors = self.issue_sensors()?;
        let now_ms = get_wall_time_ms();
        let start_ms = start_ms.unwrap_or(now_ms + START_DELAY_MS.0);
        ensure!(
            start_ms >= now_ms,
            "the start time passed {} ms before the sensors were ready",
            now_ms - start_ms
        );
        let context = self.create_context(self.create_timeline(start_ms)?, writer);
        clients::run_clients(&context, &self.deployment, sensors, &self.is_interrupted)?;
        context.recorder.finish()
    }

    fn issue_sensors(&self) -> Result<Vec<pastnet_sensor::Sensor>> {
        let directory = self.deployment.get_directory();
        File::create_new(directory.join(USED_FILE_NAME)).with_context(|| {
            format!(
                "cannot claim the sensors of {}; a deployment serves one run",
                directory.display()
            )
        })?;
        issue_sensors(
            &self.topology,
            self.scenario.lora,
            &self.deployment.load_issuer()?,
            get_wall_time_ms(),
        )
    }

    fn create_timeline(&self, start_ms: u64) -> Result<Arc<Timeline>> {
        Timeline::new(&self.scenario, &self.topology, start_ms).map(Arc::new)
    }

    fn create_context(&self, timeline: Arc<Timeline>, writer: Option<HistoryWriter>) -> RunContext {
        let recorder = Recorder::start(&self.topology, &timeline, writer);
        RunContext {
            scenario: self.scenario.clone(),
            topology: self.topology.clone(),
            timeline,
            recorder,
        }
    }
}

fn join_thread<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn sleep_until(time_ms: u64) {
    std::thread::sleep(Duration::from_millis(
        time_ms.saturating_sub(get_wall_time_ms()),
    ));
}
