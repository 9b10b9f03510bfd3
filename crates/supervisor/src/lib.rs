//! Starts, finds and stops the background processes of a deployment on this machine.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::{Deployment, StationDirectory};
use pastnet_evidence::Registry;
use pastnet_station::lock::{ProcessLock, create_private_directory, find_lock_holder};
pub use pastnet_station::raise_descriptor_limit;
use pastnet_station::report::StationReport;
use pastnet_storage::OsFileSystem;
use pastnet_storage::key_files::write_confirmed_time;
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a process may take to stop after each of SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a running station may take to apply a confirmation of the time.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(3);
/// A longer log is moved to `NAME.log.1` when its process starts.
const MAX_LOG_BYTES: u64 = 16 << 20;

/// A station or the gateway, whether it is running or not.
#[derive(Clone, Debug)]
pub struct Service {
    /// The station's name, or `gateway`.
    pub name: String,
    /// Where the background process writes its log.
    pub log_path: PathBuf,
    /// The subcommand and options that run it in the foreground.
    pub arguments: Vec<std::ffi::OsString>,
    lock_path: PathBuf,
    keys_directory: Option<PathBuf>,
    probe: Probe,
}

#[derive(Clone, Copy, Debug)]
enum Probe {
    Station { metrics_address: Option<SocketAddr> },
    Gateway { address: SocketAddr },
}

/// How far a process has started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    /// It does not answer.
    Silent,
    /// A station that relays, and has a slot that waits for its peers.
    CatchingUp,
    /// A station that has heard its peers, and whose clock needs an operator's confirmation.
    AwaitingTime,
    Serving,
}

impl Service {
    /// Describes a local station. Without `registry` it can be found and stopped, but not probed.
    pub fn for_station(
        deployment: &Deployment,
        station: &StationDirectory,
        registry: Option<&Registry>,
    ) -> Self {
        let definition = registry.and_then(|registry| registry.get_station(station.station));
        let metrics_address = station
            .listen
            .metrics
            .or(definition.map(|station| station.metrics_address));
        let directory = station.get_directory();
        let file_name = directory.file_name().unwrap_or_default().to_string_lossy();
        Self {
            name: station.name.clone(),
            log_path: deployment
                .get_run_directory()
                .join(format!("stations/{file_name}.log")),
            arguments: vec![
                "station".into(),
                "--directory".into(),
                directory.as_os_str().to_owned(),
            ],
            lock_path: station.get_lock_path(),
            keys_directory: Some(station.get_keys_directory()),
            probe: Probe::Station {
                metrics_address: metrics_address.map(convert_to_local_address),
            },
        }
    }

    /// Describes the gateway.
    pub fn for_gateway(deployment: &Deployment) -> Self {
        let directory = deployment.get_directory().as_os_str().to_owned();
        Self {
            name: "gateway".to_owned(),
            log_path: deployment.get_run_directory().join("gateway.log"),
            arguments: vec!["gateway".into(), "--deployment".into(), directory],
            lock_path: deployment.get_run_directory().join("gateway.lock"),
            keys_directory: None,
            probe: Probe::Gateway {
                address: convert_to_local_address(deployment.get_gateway_address()),
            },
        }
    }

    /// Describes every station whose directory is on this machine.
    pub fn list_stations(
        deployment: &Deployment,
        registry: Option<&Registry>,
    ) -> Result<Vec<Self>> {
        let stations = deployment.list_local_stations()?;
        Ok(stations
            .iter()
            .map(|station| Self::for_station(deployment, station, registry))
            .collect())
    }

    /// Confirms `time_ms` to a station through its keys directory. Does nothing for the gateway.
    pub fn confirm_time(&self, time_ms: u64) -> Result<()> {
        let Some(directory) = &self.keys_directory else {
            return Ok(());
        };
        OsFileSystem::open(directory)
            .and_then(|keys| write_confirmed_time(&keys, time_ms))
            .with_context(|| format!("cannot confirm the time in {}", directory.display()))
    }

    /// Returns the pid of the running process, as the kernel reports it.
    pub fn find_pid(&self) -> Result<Option<u32>> {
        find_lock_holder(&self.lock_path)
    }

    /// Sends `signal` and returns true, or returns false if the service is not running.
    pub fn send_signal(&self, signal: Signal) -> Result<bool> {
        let Some(pid) = self.find_pid()?.and_then(|pid| Pid::from_raw(pid as i32)) else {
            return Ok(false);
        };
        match kill_process(pid, signal) {
            Ok(()) => Ok(true),
            Err(rustix::io::Errno::SRCH) => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot signal {}", self.name)),
        }
    }

    /// Fetches a station's counters.
    pub fn fetch_report(&self, timeout: Duration) -> Result<StationReport> {
        match self.probe {
            Probe::Station {
                metrics_address: Some(address),
            } => StationReport::fetch(address, timeout),
            _ => bail!("{} has no metrics address in the registry", self.name),
        }
    }

    /// Asks the process how far it has started. An answer from another process does not count.
    pub fn probe_readiness(&self) -> Result<Readiness> {
        let Some(pid) = self.find_pid()? else {
            return Ok(Readiness::Silent);
        };
        Ok(match self.probe {
            // The gateway listens only once it serves. It may require TLS and a token.
            Probe::Gateway { address } => {
                match std::net::TcpStream::connect_timeout(&address, PROBE_TIMEOUT) {
                    Ok(_) => Readiness::Serving,
                    Err(_) => Readiness::Silent,
                }
            }
            Probe::Station { .. } => match self.fetch_report(PROBE_TIMEOUT) {
                Ok(report) if report.pid == pid && report.is_serving() => Readiness::Serving,
                Ok(report) if report.pid == pid && report.is_awaiting_time() => {
                    Readiness::AwaitingTime
                }
                Ok(report) if report.pid == pid => Readiness::CatchingUp,
                _ => Readiness::Silent,
            },
        })
    }

    /// Starts `executable` in a process group of its own, so that it outlives the terminal's job.
    pub fn spawn_process(&self, executable: &Path) -> Result<Child> {
        let context = || {
            format!(
                "cannot start {} with the log {}",
                self.name,
                self.log_path.display()
            )
        };
        create_private_directory(self.log_path.parent().with_context(context)?)?;
        if self
            .log_path
            .metadata()
            .is_ok_and(|metadata| metadata.len() > MAX_LOG_BYTES)
        {
            std::fs::rename(&self.log_path, self.log_path.with_extension("log.1"))
                .with_context(context)?;
        }
        let log = File::options()
            .append(true)
            .create(true)
            .open(&self.log_path)
            .with_context(context)?;
        Command::new(executable)
            .args(&self.arguments)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(context)
    }

    /// Returns the last error in the log, or else its last line.
    pub fn read_last_error(&self) -> String {
        let log = std::fs::read_to_string(&self.log_path).unwrap_or_default();
        let error = log
            .lines()
            .rev()
            .take(50)
            .find(|line| line.starts_with("error: "));
        error
            .or(log.lines().last())
            .unwrap_or("its log is empty")
            .to_owned()
    }
}

/// The result of [`start_services`].
#[derive(Debug, Default)]
pub struct StartOutcome {
    /// The new processes. A caller that keeps running reaps them after [`stop_services`].
    pub children: Vec<Child>,
    /// The stations that were still catching up at the timeout.
    pub catching_up: Vec<String>,
    /// The stations whose clocks need an operator's confirmation.
    pub awaiting_time: Vec<String>,
}

/// Starts each service that is not running, and waits until all serve or `timeout` passes.
///
/// Fails, after waiting for the others, if a process exits or does not answer. Processes that did
/// start keep running in either case.
pub fn start_services(
    executable: &Path,
    services: &[Service],
    timeout: Duration,
) -> Result<StartOutcome> {
    let mut outcome = StartOutcome::default();
    let mut pending = Vec::new();
    for service in services {
        let is_running = service.find_pid()?.is_some();
        let child = if is_running {
            None
        } else {
            Some(service.spawn_process(executable)?)
        };
        pending.push((service, child));
    }
    let started_at = Instant::now();
    let mut failures = Vec::new();
    while !pending.is_empty() {
        let is_expired = started_at.elapsed() >= timeout;
        for (service, mut child) in std::mem::take(&mut pending) {
            // The process that was running may have been about to exit.
            if child.is_none() && service.find_pid()?.is_none() {
                child = Some(service.spawn_process(executable)?);
            }
            let exit_status = child.as_mut().map(Child::try_wait).transpose()?.flatten();
            // A concurrent start may have taken the lock before this child.
            if let (Some(exit_status), None) = (exit_status, service.find_pid()?) {
                failures.push(format!(
                    "{} ended ({exit_status}): {}",
                    service.name,
                    service.read_last_error()
                ));
                continue;
            }
            match service.probe_readiness()? {
                Readiness::Serving => {}
                Readiness::AwaitingTime
                    if is_expired || started_at.elapsed() >= CONFIRMATION_WAIT =>
                {
                    outcome.awaiting_time.push(service.name.clone())
                }
                Readiness::CatchingUp if is_expired => {
                    outcome.catching_up.push(service.name.clone())
                }
                Readiness::Silent if is_expired => failures.push(format!(
                    "{} does not answer after {timeout:?}; see {}",
                    service.name,
                    service.log_path.display()
                )),
                _ => {
                    pending.push((service, child));
                    continue;
                }
            }
            outcome.children.extend(child);
        }
        if !pending.is_empty() {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(outcome)
}

/// Stops the services gracefully, kills those that outlast the timeout, and returns how many ran.
pub fn stop_services(services: &[Service]) -> Result<usize> {
    let mut running = Vec::new();
    for service in services {
        if service.send_signal(Signal::TERM)? {
            // A paused process handles SIGTERM only after SIGCONT.
            service.send_signal(Signal::CONT)?;
            running.push(service);
        }
    }
    let running_count = running.len();
    wait_for_exits(&mut running);
    for service in &running {
        tracing::warn!(
            "killing {}, which did not stop within {STOP_TIMEOUT:?}",
            service.name
        );
        service.send_signal(Signal::KILL)?;
    }
    wait_for_exits(&mut running);
    match running.first() {
        Some(service) => bail!("{} is still running after SIGKILL", service.name),
        None => Ok(running_count),
    }
}

/// Kills the service with SIGKILL and waits until it has released its lock.
pub fn kill_service(service: &Service) -> Result<()> {
    ensure!(
        service.send_signal(Signal::KILL)?,
        "{} is not running",
        service.name
    );
    let mut running = vec![service];
    wait_for_exits(&mut running);
    ensure!(
        running.is_empty(),
        "{} is still running after SIGKILL",
        service.name
    );
    Ok(())
}

/// Removes services from `running` as they end, for up to [`STOP_TIMEOUT`].
fn wait_for_exits(running: &mut Vec<&Service>) {
    let deadline = Instant::now() + STOP_TIMEOUT;
    while !running.is_empty() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
        running.retain(|service| !matches!(service.find_pid(), Ok(None)));
    }
}

/// Marks the calling process as the deployment's gateway, or fails if one is running.
pub fn lock_gateway(deployment: &Deployment) -> Result<ProcessLock> {
    ProcessLock::acquire(&Service::for_gateway(deployment).lock_path, "the gateway")
}

/// Replaces a wildcard listening address with loopback.
fn convert_to_local_address(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    address
}
