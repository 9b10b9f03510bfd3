//! What an operator's command needs of its machine: no other command, and no unrelated file or column.

mod common;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use common::{BackgroundProcess, Cluster};
use rustix::process::Signal;

fn split_words(command: &str) -> Vec<&str> {
    command.split(' ').collect()
}

#[test]
fn other_commands_work_while_a_replacement_waits() {
    let cluster = Cluster::start(7, 3, &["--sample-period", "200ms"]);
    // The cell has a quorum, but none without station-0.
    cluster.signal_station("station-1", Signal::KILL);
    cluster.signal_station("station-2", Signal::KILL);
    let replace = split_words("replace-station --id station-0 --reason test --yes");
    let mut command = cluster.build_command(&replace);
    let mut replacement = BackgroundProcess(
        command
            .env("RUST_LOG", "info")
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut lines = BufReader::new(replacement.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("waiting for cell 0")));
    for command in [
        "declare --sensor sensor-0 --at now --reason stolen --yes",
        "retire --sensor sensor-1 --reason removed --yes",
        "replace-sensor --id sensor-2 --new-id successor",
    ] {
        cluster.run_ok(&split_words(command));
    }
    assert!(
        cluster
            .run_failing(&replace)
            .contains("it replaces a station")
    );
    assert!(replacement.is_running());
    cluster.start_stations();
    replacement.wait_for_success();
    let registry = cluster.open_deployment().load_registry().unwrap();
    assert!(registry.find_station("station-7").is_some());
    // The sensor that was added during the wait has the successor's keys too.
    cluster.assert_all_verified(&{
        cluster.run_ok(&split_words(
            "retire --sensor sensor-0 --reason stolen --yes",
        ));
        cluster.run_fleet("1s")
    });
}

#[test]
fn commands_that_place_no_sensor_need_no_coverage_file() {
    let cluster = Cluster::start(7, 2, &[]);
    let path = cluster.get_path("deployment/coverage");
    fs::remove_file(&path).unwrap();
    fs::write(
        cluster.get_path("sensors.csv"),
        "id,owner\nsensor-0,district\n",
    )
    .unwrap();
    for command in [
        "key issue --role operator --name analyst --output analyst.key",
        "key revoke --name analyst --reason left --yes",
        "add --sensors-file sensors.csv --update --yes",
        "retire --sensor sensor-1 --reason removed --yes",
    ] {
        cluster.run_ok(&split_words(command));
    }
    assert!(!path.exists());
}

#[test]
fn update_signs_no_column_of_the_listing_as_an_attribute() {
    let cluster = Cluster::start(7, 1, &[]);
    let update = split_words("add --sensors-file sensors.csv --update --yes");
    let write_table = |text| fs::write(cluster.get_path("sensors.csv"), text).unwrap();
    let list_attributes = || {
        let registry = cluster.open_deployment().load_registry().unwrap();
        let sensor = registry
            .get_sensor(registry.find_sensor("sensor-0").unwrap())
            .unwrap();
        Vec::from_iter(sensor.attributes.keys().cloned())
    };
    write_table("id,cell,state,owner\nsensor-0,0,in_service,district\n");
    cluster.run_ok(&update);
    assert_eq!(list_attributes(), ["owner"]);
    write_table("id,cell\nsensor-0,1\n");
    assert!(cluster.run_failing(&update).contains("the column \"cell\""));
    write_table("id,state\nsensor-0,Nebraska\n");
    cluster.run_ok(&update);
    assert_eq!(list_attributes(), ["owner", "state"]);
}
