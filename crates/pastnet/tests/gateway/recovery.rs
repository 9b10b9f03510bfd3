//! The loss of a whole cell and of the operator's machine, and their recovery from the documented backup.

use std::process::Command;

use pastnet_archive::{Archive, Checkpoint, CheckpointId, CheckpointPage};
use pastnet_client::Client;
use pastnet_deployment::find_revocation;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::{Request, Response as StationResponse};
use tokio::runtime::Runtime;

use super::archive_repair::{wait_for_archive_pass, wait_for_success};
use super::common::wait_for;
use super::*;

const MANUAL: &str = include_str!("../../../../docs/guide/backup.md");
const FLOW_SENSORS: &str = "id,site,variables,units\na,weir,flow,l/s\nb,pump,flow,l/s\n";
const RECOVERY: &str = "recover-cell --reason flood --yes --trust-local-clock \
    --lost station-0 station-1 station-2 station-3 station-4 station-5 station-6";

#[track_caller]
fn run_line(machine: &Cluster, line: &str) -> String {
    machine.run_ok(&Vec::from_iter(line.split_whitespace()))
}

fn run_shell(machine: &Cluster, script: &str) {
    let mut shell = Command::new("sh");
    let shell = shell.args(["-c", script]).current_dir(machine.get_path(""));
    assert!(shell.status().unwrap().success(), "{script}");
}

/// Returns a new machine with the manual's backup of `office`, whose gateway is stopped meanwhile.
fn restore_backup(office: &Cluster) -> Cluster {
    let backup = MANUAL
        .lines()
        .find(|line| line.starts_with("tar -cf backup.tar"));
    run_line(office, "down");
    run_shell(office, backup.unwrap());
    let machine = Cluster::create_empty();
    let path = office.get_path("backup.tar");
    run_shell(&machine, &format!("tar -xpf '{}'", path.display()));
    machine
}

/// Waits until an exhibit from the archive has as many verified rows of each sensor as the cell.
fn wait_until_all_archived(office: &Cluster, sensors: &[&str]) {
    let root = office.open_deployment().get_root_fingerprint();
    for sensor in sensors {
        let count_verified = |csv: &str| csv.matches(",verified,").count();
        let expected = count_verified(&run_line(office, &format!("query --sensor {sensor}")));
        assert!(expected > 0, "sensor {sensor} has no verified row");
        let export = format!(
            "exhibit --sensor {sensor} --archive deployment/gateway/archive --root {root} --output exhibit"
        );
        wait_for("the archive to cover every reading", || {
            let _ = std::fs::remove_dir_all(office.get_path("exhibit"));
            office.run_command(&Vec::from_iter(export.split_whitespace()));
            let csv = std::fs::read_to_string(office.get_path("exhibit/readings.csv"));
            let count = count_verified(&csv.unwrap_or_default());
            (count == expected)
                .then_some(())
                .ok_or(format!("{count} of {expected} rows"))
        });
    }
    wait_for_archive_pass(office);
}

/// Returns every row with its verdict, and the total and the covered time of each site until `to`.
fn read_results(machine: &Cluster, to: &str) -> (Vec<Value>, Vec<[Value; 3]>) {
    let mut rows = wait_for("a quorum", || match machine.query_rows(&["--all"]) {
        (rows, true) => Ok(rows),
        _ => Err("query failed".to_owned()),
    });
    // A station can hold a certificate with an earlier receipt than the archived seal's.
    rows.iter_mut()
        .for_each(|row| row["received_at"] = Value::Null);
    rows.sort_by_key(|row| (row["sensor"].to_string(), row["index"].as_u64()));
    let total =
        format!("total --site weir --site pump --variable flow --unit l --to {to} --format jsonl");
    let totals = parse_json_lines(run_line(machine, &total).as_bytes());
    let get_fields = |row: &Value| ["site", "total", "covered_ms"].map(|name| row[name].clone());
    (rows, totals.iter().map(get_fields).collect())
}

/// Takes further readings, and returns the rows of sensor `a` once all are verified and archived.
fn add_archived_readings(office: &Cluster, duration: &str) -> Vec<Value> {
    office.run_fleet(duration);
    let mut rows = wait_for("every reading to be verified", || {
        let (rows, is_complete) = office.query_rows(&["--all"]);
        (is_complete && rows.iter().all(|row| row["verdict"] == "verified"))
            .then_some(rows)
            .ok_or("a row is missing or not verified".to_owned())
    });
    wait_until_all_archived(office, &["a", "b", "b2"]);
    rows.retain(|row| row["sensor"] == "a");
    rows
}

/// Adds readings, a second device, an exclusion and a declaration to `office`, and archives them.
/// Returns a time after the last reading.
fn extend_history(office: &Cluster) -> String {
    run_line(office, "replace-sensor --id b --new-id b2");
    let earlier_count = add_archived_readings(office, "3s").len();
    // Two certificates of a reading can have different receipts, so all must be well before the declared time.
    let registry = office.open_deployment().load_registry().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(
        2 * registry.parameters().clock_tolerance_ms,
    ));
    let rows = add_archived_readings(office, "1s");
    let get_timestamp = |row: &Value| row["timestamp"].as_str().unwrap().to_owned();
    let [first, second, declared] = [0, 1, earlier_count].map(|index| get_timestamp(&rows[index]));
    run_line(
        office,
        &format!(
            "annotate --site weir --variable flow --from {first} --to {second} --exclude --reason ice --yes"
        ),
    );
    run_line(
        office,
        &format!("declare --sensor a --at {declared} --reason opened --yes"),
    );
    wait_for_archive_pass(office);
    jiff::Timestamp::now().to_string()
}

#[track_caller]
fn assert_same_results(
    actual: (Vec<Value>, Vec<[Value; 3]>),
    expected: (Vec<Value>, Vec<[Value; 3]>),
) {
    for verdict in ["verified", "tainted"] {
        assert!(
            expected.0.iter().any(|row| row["verdict"] == verdict),
            "no row is {verdict}"
        );
    }
    let covered_sites =
        (expected.1.iter()).filter(|[.., covered_ms]| covered_ms.as_u64() > Some(0));
    assert_eq!(covered_sites.count(), 2);
    assert_eq!(actual, expected);
}

#[test]
fn new_machine_recovers_every_row_verdict_and_total_from_the_backup() {
    let office = start_cluster_with(FLOW_SENSORS);
    let to = extend_history(&office);
    let expected = read_results(&office, &to);
    let machine = restore_backup(&office);
    let successors = run_line(&machine, RECOVERY);
    assert_eq!(run_line(&machine, RECOVERY), successors);
    wait_for_success(&machine, "restore");
    assert_same_results(read_results(&machine, &to), expected);
}

#[test]
fn recovery_from_an_outdated_backup_is_amended_from_the_complete_archive() {
    let office = start_cluster_with(FLOW_SENSORS);
    wait_until_all_archived(&office, &["a"]);
    let machine = restore_backup(&office);
    run_line(&office, "up --timeout 120s");
    let to = extend_history(&office);
    let expected = read_results(&office, &to);
    run_line(&office, "down");
    run_line(&machine, RECOVERY);
    let archive = office.get_path("deployment/gateway/archive");
    let restore = ["restore", "--archive", archive.to_str().unwrap()];
    wait_until("`restore` names the remedy for the voided seals", || {
        machine
            .run_failing(&restore)
            .contains("repeat that `pastnet recover-cell`")
    });
    let amendment = format!("{RECOVERY} --archive {}", archive.display());
    run_line(&machine, &amendment);
    machine.run_ok(&restore);
    assert_same_results(read_results(&machine, &to), expected);

    let count_recoveries = || {
        let registry = machine.open_deployment().load_registry().unwrap();
        registry
            .list_recoveries(pastnet_protocol::CellId(0))
            .count()
    };
    run_line(&machine, &amendment);
    assert_eq!(count_recoveries(), 2);
}

#[test]
fn certificate_that_only_a_checkpoint_has_is_verified_after_the_recovery() {
    let office = create_cluster_with(SENSORS);
    wait_for_archive_pass(&office);
    run_line(&office, "down");
    let now_ms = get_wall_time_ms();
    let page = CheckpointPage {
        ranges: Vec::new(),
        summaries: Vec::new(),
        testimony: super::archive::sign_reading(&office, 0, now_ms).into(),
    };
    let id = CheckpointId {
        first_ms: now_ms,
        last_ms: now_ms,
        seal_root: [0; 32],
        as_of_ms: now_ms,
    };
    let location = office.get_path("deployment/gateway/archive");
    let archive = Archive::open(
        location.to_str().unwrap(),
        office.open_deployment().get_root_fingerprint(),
    );
    let (cell, checkpoint) = (
        pastnet_protocol::CellId(0),
        Checkpoint { pages: vec![page] },
    );
    (Runtime::new()
        .unwrap()
        .block_on(archive.unwrap().save_checkpoint(cell, &id, &checkpoint)))
    .unwrap();
    run_line(&office, RECOVERY);
    wait_for_success(&office, "restore");
    // The reading has a row for each of the two variables.
    assert_eq!(
        run_line(&office, "query --sensor a")
            .matches(",verified,")
            .count(),
        2
    );
}

#[test]
fn members_that_were_only_cut_off_ack_nothing_once_the_gateway_reaches_them() {
    let office = Cluster::start(7, 1, &["--sample-period", "500ms"]);
    run_line(&office, "down");
    let field = Cluster::create_empty();
    let path = office.get_path("deployment");
    run_shell(
        &field,
        &format!("cp -a '{}' . && rm -r deployment/run", path.display()),
    );
    run_line(&office, RECOVERY);
    run_line(&office, "down");
    field.start_stations();
    let _fleet = field.spawn_fleet("1h");
    wait_until("an ack", || !field.read_history().acked.is_empty());

    let _gateway = office.spawn_command(&["gateway"]);
    let registry = office.open_deployment().load_registry().unwrap();
    let stations = Vec::from_iter((0..7).map(pastnet_protocol::StationId));
    let revocations = (stations.iter()).map(|id| find_revocation(&registry, *id).unwrap().id());
    let request = Request::GetRecords {
        ids: revocations.collect(),
    };
    let (runtime, client) = (
        Runtime::new().unwrap(),
        Client::open(&field.open_deployment()).unwrap(),
    );
    for station in &stations {
        wait_until("the member has every revocation", || {
            let response = runtime.block_on(client.request(*station, &request));
            matches!(response, Ok(StationResponse::Records(records)) if records.len() == 7)
        });
    }
    // The margin covers the sensor's clock error.
    let fenced_ms = get_wall_time_ms() + 5000;
    let history = wait_for("10 later readings", || {
        let mut history = field.read_history();
        history
            .taken
            .retain(|_, reading| reading.timestamp_ms > fenced_ms);
        let count = history.taken.len();
        (count >= 10)
            .then_some(history)
            .ok_or(format!("there are {count}"))
    });
    assert!(history.taken.keys().all(|key| !history.acked.contains(key)));
}

#[test]
fn sensor_that_was_queued_before_a_recovery_is_published_without_the_root_key() {
    let office = Cluster::start(7, 1, &[]);
    run_line(&office, "down");
    run_line(&office, "add --sensors 1 --offline");
    run_line(&office, RECOVERY);
    run_shell(&office, "rm $(find deployment -name root.key)");
    wait_for_success(&office, "publish");
    let registry = office.open_deployment().load_registry().unwrap();
    assert!(registry.is_sensor_confirmed(registry.find_sensor("sensor-1").unwrap()));
}
