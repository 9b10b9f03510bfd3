//! The gateway's interfaces against real stations. `tests/gateway` tests it with third-party clients.

mod api;
mod archive;
mod archive_repair;
#[path = "../common/mod.rs"]
mod common;
mod disclosure;
mod feed;
mod forgeries;
mod monitoring;
mod openapi;
mod recovery;
mod replica;
mod scopes;
mod selection;
mod sensor_things;
mod series_records;
mod tokens;
mod totals;
mod voided;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use common::{Cluster, parse_json_lines, wait_until};
use pastnet_deployment::allocate_gateway_address;
use serde_json::Value;

/// Names that need escaping in a URL, an OData literal and a CSV field.
const SENSORS: &str = "id,site,latitude,longitude,variables,units
a,O'Neil/1 (east),40.5,-74.5,stage;temperature,m;degC
b,007,41.5,-75.5,stage,m
";
const OBSERVATIONS: &str = "/sta/v1.1/Datastreams('a:0')/Observations";
/// The longest time for which the gateway may answer under a quorum's proof.
const PROOF_EXPIRY: std::time::Duration = std::time::Duration::from_secs(5);

/// [`PROOF_EXPIRY`] and the longest lease.
const MAX_LEASED_PROOF_AGE: std::time::Duration = std::time::Duration::from_secs(35);

struct Response {
    status: u16,
    headers: String,
    body: String,
    body_bytes: Vec<u8>,
}

impl Response {
    fn parse_json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap_or_else(|error| panic!("{error}: {}", self.body))
    }

    fn parse_rows(&self) -> Vec<Value> {
        parse_json_lines(self.body.as_bytes())
    }
}

fn start_cluster() -> Cluster {
    start_cluster_with(SENSORS)
}

fn start_cluster_with(sensors: &str) -> Cluster {
    let cluster = create_cluster_with(sensors);
    cluster.run_fleet("4s");
    wait_until_verified(&cluster);
    cluster
}

/// Starts the stations and the gateway, and no sensor.
fn create_cluster_with(sensors: &str) -> Cluster {
    create_cluster_with_options(sensors, &[])
}

/// Like [`create_cluster_with`], with further `options` for `init`.
fn create_cluster_with_options(sensors: &str, options: &[&str]) -> Cluster {
    let cluster = Cluster::create_empty();
    std::fs::write(cluster.get_path("sensors.csv"), sensors).unwrap();
    let timing = [
        "--sample-period",
        "200ms",
        "--testimony-interval",
        "500ms",
        "--seal-interval",
        "2s",
    ];
    cluster.run_ok(
        &[
            &["init", "--stations", "7", "--sensors-file", "sensors.csv"],
            &timing[..],
            options,
        ]
        .concat(),
    );
    cluster.run_ok(&["up", "--timeout", "120s"]);
    cluster
}

fn stop_gateway(cluster: &Cluster, signal: common::Signal) {
    let gateway = pastnet_supervisor::Service::for_gateway(&cluster.open_deployment());
    gateway.send_signal(signal).unwrap();
    wait_until("the gateway has stopped", || {
        gateway.find_pid().unwrap().is_none()
    });
}

fn wait_until_verified(cluster: &Cluster) {
    wait_until("every reading is verified", || {
        let (rows, is_complete) = cluster.query_rows(&["--all"]);
        is_complete && rows.iter().all(|row| row["verdict"] == "verified")
    });
    wait_for_new_proofs(cluster);
}

fn wait_for_new_proofs(cluster: &Cluster) {
    wait_for_new_proofs_at(cluster.open_deployment().get_gateway_address());
}

/// Waits until the gateway answers as of the time of this call. On a loaded machine its follower can
/// take a lease, which makes a proof outlast [`PROOF_EXPIRY`].
fn wait_for_new_proofs_at(address: SocketAddr) {
    let start_time = jiff::Timestamp::now();
    std::thread::sleep(PROOF_EXPIRY);
    wait_until("the gateway has new proofs", || {
        let response = send_request_to(address, "/api/v1/changes?from=now");
        let as_of = (response.status == 200).then(|| response.parse_json()["as_of"].clone());
        (as_of.and_then(|as_of| as_of.as_str()?.parse().ok()))
            .is_some_and(|as_of: jiff::Timestamp| as_of >= start_time)
    });
    assert!(
        start_time
            .duration_until(jiff::Timestamp::now())
            .unsigned_abs()
            < MAX_LEASED_PROOF_AGE
    );
}

/// Sends a GET request for `target`, which is a path or one of the gateway's own URLs.
fn send_request(cluster: &Cluster, target: &str) -> Response {
    send_request_to(cluster.open_deployment().get_gateway_address(), target)
}

fn send_request_to(address: SocketAddr, target: &str) -> Response {
    let path = target
        .trim_start_matches(&format!("http://{address}"))
        .replace(' ', "%20");
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
    read_response(stream)
}

fn read_response(mut stream: TcpStream) -> Response {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    let text = String::from_utf8_lossy(&bytes);
    let (headers, body) = text.split_once("\r\n\r\n").unwrap();
    Response {
        status: headers.split(' ').nth(1).unwrap().parse().unwrap(),
        headers: headers.into(),
        body: body.into(),
        body_bytes: bytes[headers.len() + "\r\n\r\n".len()..].into(),
    }
}

#[track_caller]
fn fetch_ok(cluster: &Cluster, target: &str) -> Response {
    let response = send_request(cluster, target);
    assert_eq!(response.status, 200, "{target}: {}", response.body);
    response
}

fn list_members(values: &[Value], pointer: &str) -> Vec<Value> {
    values
        .iter()
        .map(|value| value.pointer(pointer).unwrap().clone())
        .collect()
}

fn query_stage_rows(cluster: &Cluster) -> Vec<Value> {
    let (rows, is_complete) = cluster.query_rows(&["--sensor", "a"]);
    assert!(is_complete);
    rows.into_iter()
        .filter(|row| row["variable"] == "stage")
        .collect()
}
