//! A harness for tests that drive the `pastnet` binary against real station processes.
//!
//! ```ignore
//! mod common;
//! let cluster = common::Cluster::start(7, 20, &["--sample-period", "500ms"]);
//! let history = cluster.run_fleet("3s");
//! cluster.assert_all_verified(&history);
//! ```

#![allow(dead_code, reason = "each test binary uses a part of the harness")]

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use pastnet_deployment::{ChangeBuilder, Deployment, DeploymentEditor, SensorSpec};
use pastnet_station::report::StationReport;
pub use pastnet_supervisor::Signal;
use pastnet_supervisor::{Service, kill_service, stop_services};
use serde_json::Value;
use serde_json::value::RawValue;
use tempfile::TempDir;

/// The binary under test.
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pastnet");
/// Lets `fleet` and `sensor` run the sensors of a table.
pub const ALLOW_SYNTHETIC_VARIABLE: &str = "PASTNET_ALLOW_SYNTHETIC_VALUES";
/// Long enough for a loaded machine with two cores.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// A deployment in a temporary directory. Dropping it kills its processes and removes its files.
pub struct Cluster {
    directory: TempDir,
}

impl Cluster {
    /// Creates the temporary directory only, for tests that call `init` themselves.
    pub fn create_empty() -> Self {
        Self {
            directory: TempDir::with_prefix("pastnet-test-").unwrap(),
        }
    }

    /// Runs `init` with the counts and further `init_arguments`.
    pub fn initialize(station_count: usize, sensor_count: usize, init_arguments: &[&str]) -> Self {
        let cluster = Self::create_empty();
        let (stations, sensors) = (station_count.to_string(), sensor_count.to_string());
        cluster.run_ok(
            &[
                &["init", "--stations", &stations, "--sensors", &sensors],
                init_arguments,
            ]
            .concat(),
        );
        cluster
    }

    /// Runs `init` and starts the stations. `run_ok(&["up"])` adds the gateway.
    pub fn start(station_count: usize, sensor_count: usize, init_arguments: &[&str]) -> Self {
        let cluster = Self::initialize(station_count, sensor_count, init_arguments);
        cluster.start_stations();
        cluster
    }

    /// Returns a machine with the keys and records of this one, and none of its stations.
    pub fn create_second_machine(&self) -> Self {
        let laptop = Self::create_empty();
        for name in [
            "deployment.toml",
            "registry",
            "coverage",
            "reader.key",
            "operator/operator.key",
            "authority/authority.key",
            "root/root.key",
        ] {
            let [source, target] =
                [self, &laptop].map(|machine| machine.get_path("deployment").join(name));
            std::fs::create_dir_all(target.parent().unwrap()).unwrap();
            std::fs::copy(source, target).unwrap();
        }
        laptop
    }

    /// Leaves `sensors` signed in the outbox, dated `now_ms`, as an `add` does that is interrupted.
    /// Each is a name and a site, and otherwise equals the first sensor.
    pub fn queue_signed_sensors(&self, sensors: &[(&str, &str)], now_ms: u64) {
        let deployment = self.open_deployment();
        let registry = deployment.load_registry().unwrap();
        let template = SensorSpec::from(registry.list_sensors().next().unwrap().1);
        let specs = Vec::from_iter(sensors.iter().map(|(name, site)| SensorSpec {
            name: name.to_string(),
            site: site.to_string(),
            audible_station_count: 3,
            ..template.clone()
        }));
        let (coverage, key) = (deployment.load_coverage(), deployment.load_operator_key());
        let mut builder = ChangeBuilder::new(registry, coverage.unwrap(), key.unwrap(), now_ms);
        builder.add_sensors(&specs).unwrap();
        let editor = DeploymentEditor::open(&deployment).unwrap();
        editor.commit(&builder.finish()).unwrap();
    }

    /// Starts every station that is not running, and waits until all serve.
    pub fn start_stations(&self) {
        self.run_ok(&["up", "--no-gateway", "--timeout", "120s"]);
    }

    /// Returns a path in the temporary directory. The deployment is at `deployment`.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn open_deployment(&self) -> Deployment {
        Deployment::open(&self.get_path("deployment")).unwrap()
    }

    /// Builds a command that runs in the temporary directory, on this deployment.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments)
            .current_dir(self.directory.path())
            .env("PASTNET_DEPLOYMENT", self.get_path("deployment"))
            .env("RUST_LIB_BACKTRACE", "0")
            .env(ALLOW_SYNTHETIC_VARIABLE, "1")
            .stdin(Stdio::null());
        command
    }

    /// Runs a command to its end, whatever its exit status.
    pub fn run_command(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Runs a command that must succeed, and returns its stdout.
    #[track_caller]
    pub fn run_ok(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        let stdout = String::from_utf8(output.stdout).unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success(),
            "{arguments:?} failed: {stderr}{stdout}"
        );
        stdout
    }

    /// Runs a command that must fail, and returns its stderr.
    #[track_caller]
    pub fn run_failing(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        assert!(!output.status.success(), "{arguments:?} succeeded");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Starts a command in the background. Its stderr goes to the test's.
    pub fn spawn_command(&self, arguments: &[&str]) -> BackgroundProcess {
        BackgroundProcess(
            self.build_command(arguments)
                .stdout(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }

    /// Starts `fleet`, whose history [`Self::read_history`] returns.
    pub fn spawn_fleet(&self, duration: &str) -> BackgroundProcess {
        self.spawn_command(&[
            "fleet",
            "--duration",
            duration,
            "--history",
            "history.jsonl",
        ])
    }

    /// Runs `fleet` until everything is acked, and returns its history.
    #[track_caller]
    pub fn run_fleet(&self, duration: &str) -> History {
        self.spawn_fleet(duration).wait_for_success();
        self.read_history()
    }

    /// Reads what the fleet has written so far.
    pub fn read_history(&self) -> History {
        History::read(&self.get_path("history.jsonl"))
    }

    /// Runs `query` with `arguments`, and returns its rows and whether it succeeded.
    pub fn query_rows(&self, arguments: &[&str]) -> (Vec<Value>, bool) {
        let output = self.run_command(&[&["query", "--format", "jsonl"], arguments].concat());
        (parse_json_lines(&output.stdout), output.status.success())
    }

    /// Runs `status --json`, whatever its exit status.
    pub fn get_status(&self) -> Value {
        serde_json::from_slice(&self.run_command(&["status", "--json"]).stdout).unwrap()
    }

    /// Waits until every reading of `history` is verified, and compares timestamps and values.
    #[track_caller]
    pub fn assert_all_verified(&self, history: &History) {
        assert!(!history.taken.is_empty(), "the history has no reading");
        let verified = wait_for("every reading to be verified", || {
            let output = self.run_command(&["query", "--all", "--format", "jsonl"]);
            let has_succeeded = output.status.success();
            let mut verified = BTreeMap::<ReadingKey, TakenReading>::new();
            for line in String::from_utf8(output.stdout).unwrap().lines() {
                let row: Value = serde_json::from_str(line).unwrap();
                if row["verdict"] != "verified" {
                    continue;
                }
                // `Value` would drop a decimal's trailing zeros.
                let fields: BTreeMap<&str, &RawValue> = serde_json::from_str(line).unwrap();
                let timestamp: jiff::Timestamp =
                    row["timestamp"].as_str().unwrap().parse().unwrap();
                let reading = verified.entry(get_reading_key(&row)).or_default();
                reading.timestamp_ms = timestamp.as_millisecond() as u64;
                reading
                    .values
                    .push(fields["value"].get().replace("null", ""));
            }
            let missing: Vec<_> = history
                .taken
                .keys()
                .filter(|key| !verified.contains_key(key))
                .collect();
            match missing.first() {
                Some(key) => Err(format!("{} are not, such as {key:?}", missing.len())),
                None if has_succeeded => Ok(verified),
                None => Err("query failed".to_owned()),
            }
        });
        for (key, expected) in &history.taken {
            assert_eq!(&verified[key], expected, "reading {key:?}");
        }
    }

    pub fn get_service(&self, station: &str) -> Service {
        let deployment = self.open_deployment();
        let registry = deployment.load_registry().unwrap();
        Service::for_station(
            &deployment,
            &deployment.open_station(station).unwrap(),
            Some(&registry),
        )
    }

    /// Returns a running station's counters.
    pub fn fetch_report(&self, station: &str) -> StationReport {
        self.get_service(station).fetch_report(TIMEOUT).unwrap()
    }

    /// Sends SIGKILL and waits for the process to end.
    pub fn kill_station(&self, station: &str) {
        kill_service(&self.get_service(station)).unwrap();
    }

    /// Sends a signal, such as `Signal::STOP` or `Signal::CONT`, to a running station.
    pub fn signal_station(&self, station: &str, signal: Signal) {
        assert!(
            self.get_service(station).send_signal(signal).unwrap(),
            "{station} is not running"
        );
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let Ok(deployment) = Deployment::open(&self.get_path("deployment")) else {
            return;
        };
        let mut services = Service::list_stations(&deployment, None).unwrap_or_default();
        services.push(Service::for_gateway(&deployment));
        for service in &services {
            drop(service.send_signal(Signal::KILL));
            if std::thread::panicking() {
                let log = std::fs::read_to_string(&service.log_path).unwrap_or_default();
                log.lines()
                    .rev()
                    .take(5)
                    .for_each(|line| eprintln!("{}: {line}", service.name));
            }
        }
        drop(stop_services(&services));
    }
}

/// A child process that is killed when dropped.
pub struct BackgroundProcess(pub Child);

impl BackgroundProcess {
    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    #[track_caller]
    pub fn wait_for_success(&mut self) {
        let status = self.0.wait().unwrap();
        assert!(status.success(), "the background command failed: {status}");
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}

/// A sensor name and a reading index.
pub type ReadingKey = (String, u64);

#[derive(Debug, Default, PartialEq, Eq)]
pub struct TakenReading {
    pub timestamp_ms: u64,
    /// Decimal text, empty for a missing value.
    pub values: Vec<String>,
}

/// What the sensors took, and what was acked.
#[derive(Debug, Default)]
pub struct History {
    pub taken: BTreeMap<ReadingKey, TakenReading>,
    pub acked: BTreeSet<ReadingKey>,
}

impl History {
    /// Reads a history file. A missing file and an incomplete last line count as not yet written.
    pub fn read(path: &Path) -> Self {
        let mut history = Self::default();
        for event in parse_json_lines(&std::fs::read(path).unwrap_or_default()) {
            if event["event"] == "acked" {
                history.acked.insert(get_reading_key(&event));
            } else if event["event"] == "taken" {
                let reading = TakenReading {
                    timestamp_ms: event["timestamp_ms"].as_u64().unwrap(),
                    values: event["values"]
                        .as_array()
                        .unwrap()
                        .iter()
                        .map(format_value)
                        .collect(),
                };
                history.taken.insert(get_reading_key(&event), reading);
            }
        }
        history
    }
}

fn get_reading_key(object: &Value) -> ReadingKey {
    (
        object["sensor"].as_str().unwrap().to_owned(),
        object["index"].as_u64().unwrap(),
    )
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        number => number.to_string(),
    }
}

/// Parses every line that ends with a newline.
pub fn parse_json_lines(bytes: &[u8]) -> Vec<Value> {
    let lines = bytes
        .split_inclusive(|byte| *byte == b'\n')
        .filter(|line| line.ends_with(b"\n"));
    lines
        .map(|line| serde_json::from_slice(line).unwrap())
        .collect()
}

/// Polls until `poll` returns `Ok`. After [`TIMEOUT`] it panics with the last error.
#[track_caller]
pub fn wait_for<T>(description: &str, mut poll: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match poll() {
            Ok(value) => return value,
            Err(state) => assert!(
                Instant::now() < deadline,
                "timed out waiting for {description}: {state}"
            ),
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// Polls until `is_done` returns true, and panics after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    wait_for(description, || {
        is_done()
            .then_some(())
            .ok_or_else(|| "still false".to_owned())
    });
}
