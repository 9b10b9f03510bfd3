//! `status` and `bench` on real processes.

mod common;

use common::{Cluster, Signal};
use serde_json::{Value, json};

#[test]
fn status_reports_processes_and_unreachable_stations() {
    let cluster = Cluster::start(8, 3, &[]);
    let output = cluster.run_ok(&["status", "--json", "--timeout", "60s"]);
    let status: Value = serde_json::from_str(&output).unwrap();
    let deployment = cluster.open_deployment();
    assert_eq!(status["state"], "healthy");
    assert_eq!(
        status["root_fingerprint"],
        deployment.get_root_fingerprint().to_string()
    );
    assert_eq!(
        status["gateway_url"],
        format!("http://{}", deployment.get_gateway_address())
    );
    let data_directory = deployment
        .open_station("station-7")
        .unwrap()
        .get_data_directory();
    assert_eq!(status["stations"][7]["id"], "station-7");
    assert_eq!(
        status["stations"][7]["pid"],
        cluster.fetch_report("station-7").pid
    );
    assert_eq!(
        status["stations"][7]["data_directory"],
        json!(data_directory)
    );
    let members: Vec<String> =
        serde_json::from_value(status["cells"][0]["stations"].clone()).unwrap();

    cluster.kill_station(&members[0]);
    let output = cluster.run_command(&["status", "--timeout", "60s"]);
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(3), "{text}");
    assert!(
        text.contains(&format!(
            "Stations that do not answer (1): {}\n",
            members[0]
        )),
        "{text}"
    );

    // A paused station accepts connections and never answers.
    members[1..3]
        .iter()
        .for_each(|station| cluster.signal_station(station, Signal::STOP));
    let output = cluster.run_command(&["status", "--json"]);
    assert_eq!(output.status.code(), Some(4));
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    for (member, has_pid) in members.iter().zip([false, true, true]) {
        let stations = status["stations"].as_array().unwrap();
        let station = stations
            .iter()
            .find(|station| station["id"] == *member)
            .unwrap();
        assert_eq!(
            (&station["state"], station["pid"].is_u64()),
            (&json!("unknown"), has_pid)
        );
    }
}

#[test]
fn status_needs_no_coverage_file_and_prints_the_scheme_of_the_gateway() {
    let cluster = Cluster::start(7, 1, &["--sample-period", "200ms"]);
    let reader = cluster.create_second_machine();
    std::fs::remove_file(reader.get_path("deployment/coverage")).unwrap();
    std::fs::create_dir(reader.get_path("deployment/gateway")).unwrap();
    let settings = "tls_certificate = 'chain.pem'\ntls_key = 'key.pem'\n";
    std::fs::write(reader.get_path("deployment/gateway/gateway.toml"), settings).unwrap();
    let address = reader.open_deployment().get_gateway_address();
    assert_eq!(
        reader.get_status()["gateway_url"],
        format!("https://{address}")
    );
    common::wait_until("the sensor is silent", || {
        reader.get_status()["silent_sensors_by_relay"] == json!({"unknown": 1})
    });
}

#[test]
fn bench_checks_every_reading_and_removes_its_deployment() {
    let cluster = Cluster::create_empty();
    let arguments = "bench --stations 7 --sensors 200 --rate 200 --duration 4s --radio-loss 0.05 \
                     --kill 1 --seal-interval 3s --directory . --json";
    let output = cluster.run_ok(&arguments.split_whitespace().collect::<Vec<_>>());
    let report: Value = serde_json::from_str(&output).unwrap();
    assert!(report["fleet"]["taken_count"].as_u64().unwrap() > 0);
    assert_eq!(report["audit"]["verified"], report["fleet"]["taken_count"]);
    assert!(report["verification_latency_ms"]["count"].as_u64().unwrap() > 0);
    assert!(report["readings_per_station_cpu_second"].as_f64().unwrap() > 0.0);
    assert_eq!(std::fs::read_dir(cluster.get_path("")).unwrap().count(), 0);

    let error = cluster.run_failing(&["bench", "--radio-loss", "1"]);
    assert!(error.contains("the radio loss is 1"), "{error}");
}
