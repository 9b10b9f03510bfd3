//! The `fleet` and `sensor` commands against real stations.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use common::{BackgroundProcess, Cluster, Signal, wait_until};

const FAST_SAMPLING: &[&str] = &["--sample-period", "200ms"];

fn spawn_sensor(cluster: &Cluster, name: &str) -> BackgroundProcess {
    cluster.spawn_command(&["sensor", "--id", name, "--history", "history.jsonl"])
}

fn wait_for_more_acks(cluster: &Cluster, count: usize) {
    let expected_count = cluster.read_history().acked.len() + count;
    wait_until("more acks", || {
        cluster.read_history().acked.len() >= expected_count
    });
}

fn stop_gracefully(process: &mut BackgroundProcess) {
    rustix::process::kill_process(rustix::process::Pid::from_child(&process.0), Signal::TERM)
        .unwrap();
    process.wait_for_success();
}

fn list_state_files(cluster: &Cluster, extension: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_path("deployment/sensors")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|actual| actual == extension))
        .collect()
}

/// Also asserts that each sensor's timestamps are ordered by index.
fn assert_all_acked_and_verified(cluster: &Cluster) {
    let history = cluster.read_history();
    assert!(history.acked.iter().eq(history.taken.keys()));
    assert!(
        history
            .taken
            .iter()
            .is_sorted_by_key(|((sensor, _), reading)| (sensor, reading.timestamp_ms))
    );
    cluster.assert_all_verified(&history);
}

#[test]
fn sensor_processes_close_their_windows_on_sigterm() {
    let cluster = Cluster::start(7, 40, &["--sample-period", "1s"]);
    let mut processes: Vec<_> = (0..40)
        .map(|number| spawn_sensor(&cluster, &format!("sensor-{number}")))
        .collect();
    wait_until("three acks for every sensor", || {
        cluster
            .read_history()
            .acked
            .iter()
            .filter(|(_, index)| *index == 2)
            .count()
            == 40
    });
    processes.iter_mut().for_each(stop_gracefully);
    assert_all_acked_and_verified(&cluster);
}

#[test]
fn state_survives_sigkill_and_moves_between_fleet_and_sensor() {
    let cluster = Cluster::start(7, 5, FAST_SAMPLING);
    for _ in 0..3 {
        let fleet = cluster.spawn_fleet("1h");
        wait_for_more_acks(&cluster, 15);
        drop(fleet);
        let sensor = spawn_sensor(&cluster, "sensor-1");
        wait_for_more_acks(&cluster, 4);
        drop(sensor);
    }
    cluster.run_ok(&[
        "fleet",
        "--duration",
        "1s",
        "--history",
        "history.jsonl",
        "--threads",
        "2",
        "--radio-loss",
        "0.1",
    ]);
    assert_all_acked_and_verified(&cluster);
    let logs = list_state_files(&cluster, "log");
    assert_eq!(logs.len(), 2);
    assert!(
        logs.iter()
            .all(|path| fs::metadata(path).unwrap().permissions().mode() & 0o777 == 0o600)
    );
}

#[test]
fn acks_of_an_earlier_runs_readings_are_counted_separately() {
    let cluster = Cluster::start(7, 1, FAST_SAMPLING);
    let fleet = cluster.spawn_fleet("1h");
    wait_for_more_acks(&cluster, 1);
    cluster.run_ok(&["down"]);
    let taken_count = cluster.read_history().taken.len();
    wait_until("readings without an ack", || {
        cluster.read_history().taken.len() >= taken_count + 5
    });
    drop(fleet);
    cluster.start_stations();
    let output = cluster.run_ok(&["fleet", "--duration", "1s", "--json"]);
    let report = &common::parse_json_lines(output.as_bytes())[0];
    assert_eq!(report["acked_count"], report["taken_count"]);
    assert!(
        report["earlier_acked_count"].as_u64().unwrap() >= 3,
        "{report}"
    );
}

#[test]
fn two_processes_cannot_run_one_sensor() {
    let cluster = Cluster::start(7, 2, FAST_SAMPLING);
    let assert_refused = |arguments: &[&str]| {
        let error = cluster.run_failing(&[arguments, &["--duration", "0s"]].concat());
        assert!(error.contains("already running"), "{error}");
    };
    let mut sensor = spawn_sensor(&cluster, "sensor-0");
    wait_for_more_acks(&cluster, 1);
    assert_refused(&["sensor", "--id", "sensor-0"]);
    assert_refused(&["fleet"]);
    cluster.run_ok(&["sensor", "--id", "sensor-1", "--duration", "0s"]);
    stop_gracefully(&mut sensor);

    let _fleet = cluster.spawn_fleet("1h");
    wait_for_more_acks(&cluster, 1);
    assert_refused(&["sensor", "--id", "sensor-1"]);
    assert_refused(&["fleet"]);
}

#[test]
fn a_run_without_stations_takes_no_reading_and_names_the_cause() {
    let cluster = Cluster::initialize(7, 3, FAST_SAMPLING);
    let error = cluster.run_failing(&[
        "fleet",
        "--duration",
        "2s",
        "--drain-timeout",
        "1s",
        "--history",
        "history.jsonl",
    ]);
    assert!(
        error.contains("3 of 3 sensors got no ack that proves the time"),
        "{error}"
    );
    assert!(cluster.read_history().taken.is_empty());
    cluster.start_stations();
    cluster.run_fleet("2s");
    let history = cluster.read_history();
    assert!(!history.taken.is_empty() && history.acked.iter().eq(history.taken.keys()));
    let rows = cluster.run_ok(&["query", "--all"]);
    assert!(!rows.contains("clock_unknown"), "{rows}");
}

#[test]
fn a_torn_state_write_is_ignored_and_a_corrupt_state_is_refused() {
    let cluster = Cluster::initialize(7, 2, FAST_SAMPLING);
    let run_fleet = ["fleet", "--duration", "0s"];
    cluster.run_ok(&run_fleet);
    let log = list_state_files(&cluster, "log").remove(0);
    let bytes = fs::read(&log).unwrap();
    fs::write(&log, [&bytes[..], &bytes[9..500]].concat()).unwrap();
    cluster.run_ok(&run_fleet);

    let assert_corruption_is_refused = |offset: usize| {
        // A single sensor's log sorts before the fleet's.
        let path = list_state_files(&cluster, "log").into_iter().min().unwrap();
        let original = fs::read(&path).unwrap();
        let mut corrupted = original.clone();
        corrupted[offset] ^= 1;
        fs::write(&path, corrupted).unwrap();
        let error = cluster.run_failing(&run_fleet);
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(
            error.contains("reuse indices") && error.contains(name),
            "{error}"
        );
        fs::write(&path, original).unwrap();
    };
    [0, 13, 100]
        .into_iter()
        .for_each(assert_corruption_is_refused);
    cluster.run_ok(&["sensor", "--id", "sensor-0", "--duration", "0s"]);
    assert_corruption_is_refused(100);
    cluster.run_ok(&run_fleet);
}

#[test]
fn an_exported_sensor_never_runs_here_again() {
    let cluster = Cluster::initialize(7, 2, FAST_SAMPLING);
    cluster.run_ok(&["fleet", "--duration", "0s"]);
    let export = |file| ["sensor", "--id", "sensor-1", "--export", file];
    fs::write(cluster.get_path("existing"), "data").unwrap();
    assert!(cluster.run_failing(&export("existing")).contains("exists"));
    assert_eq!(cluster.run_ok(&export("first")).lines().count(), 3);
    assert!(
        pastnet_fleet::Sensor::load_state(&fs::read(cluster.get_path("first")).unwrap()).is_ok()
    );
    assert!(
        cluster
            .run_failing(&export("second"))
            .contains("was exported")
    );
    assert!(
        cluster
            .run_failing(&["sensor", "--id", "sensor-1"])
            .contains("was exported")
    );
    assert!(
        cluster
            .run_ok(&["fleet", "--duration", "0s", "--json"])
            .contains(r#""sensor_count":1,"#)
    );
}

#[test]
fn shards_partition_the_sensors_and_keep_each_others_states() {
    let cluster = Cluster::start(7, 5, FAST_SAMPLING);
    for (shard, expected_count) in [("0/2", 3), ("1/2", 5), ("0/2", 5)] {
        cluster.run_ok(&[
            "fleet",
            "--shard",
            shard,
            "--duration",
            "1s",
            "--history",
            "history.jsonl",
        ]);
        let taken = cluster.read_history().taken;
        assert_eq!(
            taken.keys().filter(|(_, index)| *index == 0).count(),
            expected_count
        );
    }
    assert_all_acked_and_verified(&cluster);
    assert!(
        cluster
            .run_failing(&["fleet", "--shard", "2/2"])
            .contains("I below N")
    );
}

fn run_shard(cluster: &Cluster, shard: &str) -> std::process::Output {
    let options = ["--duration=1s", "--history=history.jsonl", "--shard", shard];
    cluster.run_command(&[&["fleet"][..], &options].concat())
}

fn get_next_index(cluster: &Cluster, name: &str) -> Option<u32> {
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let (sensor, _) = registry
        .list_sensors()
        .find(|(_, entry)| entry.name == name)
        .unwrap();
    let fleet = pastnet_fleet::Fleet::open(&deployment, &registry, Some(&[sensor])).unwrap();
    fleet.get_sensor(sensor).map(|state| state.next_index())
}

#[test]
fn added_sensor_moves_no_sensor_to_another_shard() {
    let cluster = Cluster::start(14, 4, &["--cells=2", "--sample-period=200ms"]);
    let list_first_readings = || {
        assert!(run_shard(&cluster, "0/2").status.success());
        let keys = cluster.read_history().taken.into_keys();
        Vec::from_iter(keys.filter_map(|(name, index)| (index == 0).then_some(name)))
    };
    let expected_names = list_first_readings();
    cluster.run_ok(&["add", "--sensors=2", "--sample-period=200ms"]);
    let mut names = list_first_readings();
    names.retain(|name| name.as_str() < "sensor-4");
    assert_eq!((names.len(), names), (2, expected_names));
}

#[test]
fn shard_leaves_the_open_windows_of_other_shards() {
    let cluster = Cluster::start(7, 2, FAST_SAMPLING);
    let mut sensor = spawn_sensor(&cluster, "sensor-1");
    wait_for_more_acks(&cluster, 2);
    sensor.0.kill().unwrap();
    sensor.0.wait().unwrap();
    let expected_index = get_next_index(&cluster, "sensor-1");
    assert!(run_shard(&cluster, "0/2").status.success());
    assert_eq!(get_next_index(&cluster, "sensor-1"), expected_index);
}

#[test]
fn shard_of_an_earlier_release_is_refused_until_the_states_are_merged() {
    let cluster = Cluster::start(14, 4, &["--cells=2", "--sample-period=200ms"]);
    cluster.run_ok(&["fleet", "--duration=0s"]);
    fs::remove_file(cluster.get_path("deployment/sensors/stable-shards")).unwrap();
    let error = cluster.run_failing(&["fleet", "--shard=0/2", "--duration=0s"]);
    assert!(error.contains("fleet --duration 0s"), "{error}");
    cluster.run_ok(&["fleet", "--duration=0s"]);
    assert!(run_shard(&cluster, "0/2").status.success());
}

#[test]
fn retired_and_unlisted_sensors_keep_their_states() {
    let cluster = Cluster::start(7, 2, FAST_SAMPLING);
    let registry_path = cluster.get_path("deployment/registry");
    let old_registry = fs::read(&registry_path).unwrap();
    cluster.run_ok(&["add", "--sensors=1", "--sample-period=200ms"]);
    cluster.run_fleet("1s");
    let get_indices = || ["sensor-0", "sensor-2"].map(|name| get_next_index(&cluster, name));
    let expected_indices = get_indices();
    let output = cluster.run_ok(&["retire", "--sensor=sensor-0", "--reason=Closed", "--yes"]);
    cluster.run_ok(&["fleet", "--duration=0s", "--shard=0/3"]);
    let retirement = output.split_whitespace().next_back().unwrap();
    cluster.run_ok(&["withdraw", retirement, "--reason=Reopened", "--yes"]);
    assert_eq!(get_indices(), expected_indices);

    let registry = fs::read(&registry_path).unwrap();
    fs::write(&registry_path, old_registry).unwrap();
    cluster.run_ok(&["fleet", "--duration=0s"]);
    fs::write(&registry_path, registry).unwrap();
    assert_eq!(get_indices()[1], expected_indices[1]);
}

#[test]
fn torn_history_line_is_removed() {
    let cluster = Cluster::start(7, 1, FAST_SAMPLING);
    let path = cluster.get_path("history.jsonl");
    fs::write(path, r#"{"event":"taken","sensor":"sen"#).unwrap();
    assert!(run_shard(&cluster, "0/1").status.success());
    assert_all_acked_and_verified(&cluster);
}

#[test]
fn a_radio_plan_is_refused_with_a_period_that_fits_and_reaches_exported_states() {
    let cluster = Cluster::initialize(
        7,
        2,
        &[
            "--sample-period",
            "15m",
            "--radio=lora-sf12",
            "--radio-region=EU868",
        ],
    );
    cluster.run_ok(&["sensor", "--id", "sensor-0", "--export", "state"]);
    let state = fs::read(cluster.get_path("state")).unwrap();
    let config = *pastnet_fleet::Sensor::load_state(&state).unwrap().config();
    assert_eq!(
        (
            config.spreading_factor,
            config.duty_cycle_permille,
            config.max_frame_bytes
        ),
        (12, 10, 51)
    );

    let plan = [
        "init",
        "--deployment=other",
        "--stations=7",
        "--sensors=933",
        "--radio=lora-sf7",
        "--radio-region=EU868",
    ];
    let error = cluster.run_failing(&plan);
    assert!(
        error.contains("channel load") && !cluster.get_path("other").exists(),
        "{error}"
    );
    let (_, remedy) = error.split_once("periods of at least ").unwrap();
    let (period, _) = remedy.split_once(';').unwrap();
    let output = cluster.run_ok(&[&plan[..], &["--dry-run", "--sample-period", period]].concat());
    assert!(output.contains("battery life"), "{output}");
}

#[test]
fn a_radio_needs_a_region_whose_dwell_time_limits_the_packets() {
    let options = [
        "--sample-period=15m",
        "--radio=lora-sf9",
        "--radio-region=us915",
    ];
    let cluster = Cluster::initialize(7, 2, &options);
    cluster.run_ok(&["sensor", "--id", "sensor-0", "--export", "state"]);
    let state = fs::read(cluster.get_path("state")).unwrap();
    let config = *pastnet_fleet::Sensor::load_state(&state).unwrap().config();
    assert_eq!(config.max_frame_bytes, 66);
    cluster.run_ok(&["add", "--stations=1", "--offline"]);
    let stations = cluster.open_deployment().list_local_stations().unwrap();
    let regions = stations
        .iter()
        .map(|station| station.lora.unwrap().region.name());
    assert!(regions.eq(["US915"; 8]));

    for (options, expected) in [
        ("--radio=lora-sf7", "--radio-region"),
        (
            "--radio=lora-sf10 --radio-region=AU915",
            "Use at most lora-sf9",
        ),
        (
            "--radio=lora-sf7 --radio-region=EU868 --radio-power=28",
            "at most 27",
        ),
    ] {
        let command = format!("init --dry-run --stations=7 --sensors=1 {options}");
        let error = cluster.run_failing(&Vec::from_iter(command.split(' ')));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn export_needs_no_reader_key() {
    let cluster = Cluster::initialize(7, 1, &[]);
    fs::remove_file(cluster.get_path("deployment/reader.key")).unwrap();
    cluster.run_ok(&["sensor", "--id", "sensor-0", "--export", "state"]);
    assert!(cluster.get_path("state").is_file());
}
