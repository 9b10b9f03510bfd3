//! Station processes: their life cycle, and ingest while some are killed or restarted.

mod common;

use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};

use common::{Cluster, Signal, wait_until};

const FAST_SAMPLING: &[&str] = &["--sample-period", "250ms"];

fn count_certified_readings(cluster: &Cluster, station: &str) -> u64 {
    cluster.fetch_report(station).status.slots[0].certified_readings
}

/// Waits until `ack_count` more readings are acked than at the time of the call.
fn wait_for_acks(cluster: &Cluster, ack_count: usize) {
    let expected = cluster.read_history().acked.len() + ack_count;
    wait_until("further acks", || {
        cluster.read_history().acked.len() >= expected
    });
}

#[test]
fn acks_and_verdicts_continue_after_two_stations_are_killed() {
    let cluster = Cluster::start(7, 40, FAST_SAMPLING);
    let mut fleet = cluster.spawn_fleet("15s");
    wait_for_acks(&cluster, 200);
    cluster.kill_station("station-1");
    cluster.kill_station("station-4");
    let acked_count = cluster.read_history().acked.len();
    fleet.wait_for_success();
    let history = cluster.read_history();
    assert!(
        history.acked.len() > acked_count,
        "the load ended before the stations were killed"
    );
    assert_eq!(history.acked.len(), history.taken.len());
    cluster.assert_all_verified(&history);

    // The two return and catch up; then a read quorum must include both.
    cluster.start_stations();
    cluster.kill_station("station-0");
    cluster.kill_station("station-6");
    cluster.assert_all_verified(&history);
}

#[test]
fn relays_send_negative_acks_for_a_killed_origin() {
    let cluster = Cluster::start(7, 10, FAST_SAMPLING);
    cluster.kill_station("station-1");
    // Each slot is the preferred origin for 3 s in every 21 s.
    wait_until("a negative ack", || {
        let output = cluster.run_ok(&["fleet", "--duration", "2s", "--json"]);
        let report: serde_json::Value = serde_json::from_str(&output).unwrap();
        assert_eq!(report["invalid_ack_count"], 0);
        report["negative_ack_count"].as_u64().unwrap() > 0
    });
}

#[test]
fn rolling_restart_loses_no_acked_reading() {
    let cluster = Cluster::start(7, 40, FAST_SAMPLING);
    let mut fleet = cluster.spawn_fleet("10m");
    for index in 0..7 {
        let station = format!("station-{index}");
        let previous_pid = cluster.fetch_report(&station).pid;
        wait_for_acks(&cluster, 100);
        cluster.run_ok(&["down", "--station", &station]);
        wait_for_acks(&cluster, 100);
        cluster.run_ok(&["up", "--station", &station]);
        assert_ne!(cluster.fetch_report(&station).pid, previous_pid);
    }
    // The fleet keeps running, so the windows of these readings close.
    let history = cluster.read_history();
    cluster.assert_all_verified(&history);
    assert!(fleet.is_running());
    assert!(count_certified_readings(&cluster, "station-0") > 0);
}

#[test]
fn up_and_down_manage_only_their_own_processes() {
    let (cluster, other_cluster) = (Cluster::start(7, 1, &[]), Cluster::start(7, 1, &[]));
    let pid = cluster.fetch_report("station-2").pid;
    let error = cluster.run_failing(&["station", "--id", "station-2"]);
    assert!(
        error.contains(&format!("in use by process {pid}")),
        "{error}"
    );

    cluster.kill_station("station-3");
    assert_eq!(cluster.get_service("station-3").find_pid().unwrap(), None);
    let output = cluster.run_ok(&["up", "--no-gateway"]);
    assert!(
        output.contains("Started 1 processes; 6 were already running"),
        "{output}"
    );

    let output = cluster.run_ok(&["up", "--only-gateway"]);
    assert!(output.contains("Started 1 processes; 0 were"), "{output}");
    let output = cluster.run_ok(&["down", "--only-gateway"]);
    assert!(output.contains("Stopped 1 processes"), "{output}");

    cluster.signal_station("station-5", Signal::STOP);
    assert!(cluster.run_ok(&["down"]).contains("Stopped 7 processes"));
    let log = std::fs::read_to_string(cluster.get_service("station-5").log_path).unwrap();
    assert!(log.contains("stopped"), "{log}");
    assert!(cluster.run_ok(&["down"]).contains("Stopped 0 processes"));
    assert!(other_cluster.fetch_report("station-2").is_serving());
}

#[test]
fn two_stations_cannot_share_a_data_directory() {
    let cluster = Cluster::start(7, 1, &[]);
    cluster.run_ok(&["down", "--station", "station-1"]);
    let deployment = cluster.open_deployment();
    let get_data_directory = |name| deployment.open_station(name).unwrap().get_data_directory();
    std::fs::remove_dir_all(get_data_directory("station-1")).unwrap();
    std::os::unix::fs::symlink(
        get_data_directory("station-0"),
        get_data_directory("station-1"),
    )
    .unwrap();
    let error = cluster.run_failing(&["up", "--station", "station-1"]);
    assert!(
        error.contains("station-1 ended") && error.contains("is in use by process"),
        "{error}"
    );
}

#[test]
fn malformed_input_leaves_the_metrics_endpoint_serving() {
    let cluster = Cluster::start(7, 1, &[]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let station = registry.list_stations().next().unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [0, 1, 40, 1200, 9000] {
        socket
            .send_to(&vec![0xff; length], station.radio_address)
            .unwrap();
    }
    let send_request = |request: &[u8]| {
        let mut stream = TcpStream::connect(station.metrics_address).unwrap();
        let mut response = String::new();
        // The station may reset the connection of an invalid request.
        drop(
            stream
                .write_all(request)
                .and_then(|()| stream.read_to_string(&mut response)),
        );
        response
    };
    let _idle_connections: Vec<_> = (0..40)
        .map(|_| TcpStream::connect(station.metrics_address).unwrap())
        .collect();
    assert_eq!(send_request(&[b'A'; 20_000]), "");
    assert!(send_request(b"POST /metrics HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
    let metrics = send_request(b"GET /metrics HTTP/1.1\r\nHost: station\r\n\r\n");
    for expected in [
        "\npastnet_slot_caught_up{cell=\"0\"} 1\n",
        "\npastnet_radio_received_datagrams_total 4\n",
    ] {
        assert!(
            metrics.contains(expected),
            "{expected:?} is not in {metrics}"
        );
    }
}

#[test]
fn log_that_cannot_be_written_stops_no_process() {
    let cluster = Cluster::start(7, 1, &["--sample-period", "500ms"]);
    let full_device = std::fs::File::create("/dev/full").unwrap();
    let mut command = cluster.build_command(&["fleet", "--duration", "1s"]);
    assert!(command.stderr(full_device).status().unwrap().success());
}

#[test]
fn initial_data_reaches_a_data_directory_that_was_replaced() {
    let cluster = Cluster::initialize(7, 1, FAST_SAMPLING);
    let directory = cluster.get_path("deployment/stations/station-0");
    std::fs::create_dir_all(directory.join("initial-data/cell-0")).unwrap();
    std::fs::write(directory.join("initial-data/cell-0/prepared"), "entry").unwrap();
    std::fs::remove_dir_all(directory.join("data")).unwrap();
    cluster.start_stations();
    let bytes = std::fs::read(directory.join("data/cell-0/prepared")).unwrap();
    assert!(bytes == b"entry" && !directory.join("initial-data").exists());
}

#[test]
fn up_starts_a_station_that_was_still_stopping() {
    let cluster = Cluster::start(7, 1, FAST_SAMPLING);
    for _ in 0..3 {
        let stopped_pid = cluster.fetch_report("station-3").pid;
        cluster.signal_station("station-3", Signal::TERM);
        cluster.run_ok(&["up", "--station", "station-3"]);
        assert_ne!(cluster.fetch_report("station-3").pid, stopped_pid);
    }
}
