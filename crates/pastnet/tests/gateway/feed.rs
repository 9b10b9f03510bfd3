//! A client of the change feed that follows `docs/spec/api.md` ends with exactly the rows of `query`.

use std::collections::BTreeMap;
use std::net::UdpSocket;

use pastnet_protocol::{FrameMode, LinkKey};
use pastnet_sim::forgery::{OwnedBlock, OwnedReading, encode_frames};

use super::common::{BackgroundProcess, Signal, wait_for};
use super::replica::{compare_rows, declare_subject, query_all_rows, start_basin};
use super::*;

/// The sensor, the index, the timestamp, the variable and the value of a row.
type RowKey = (String, u64, String, String, String);

/// A client's copy of a selection.
#[derive(Default)]
pub struct FeedCopy {
    parameters: &'static str,
    cursor: String,
    rows: BTreeMap<RowKey, Value>,
    declarations: Vec<Value>,
    pub received_row_count: usize,
}

impl FeedCopy {
    pub fn new(parameters: &'static str) -> Self {
        Self {
            parameters,
            ..Self::default()
        }
    }

    pub fn update(&mut self, cluster: &Cluster) -> Result<Vec<Value>, String> {
        self.update_from(cluster.open_deployment().get_gateway_address())
    }

    /// Applies one response, and returns it without its rows.
    fn apply_response(&mut self, address: SocketAddr) -> Result<Value, String> {
        let response = send_request_to(
            address,
            &format!("/api/v1/changes?{}&cursor={}", self.parameters, self.cursor),
        );
        let mut changes = (response.status == 200)
            .then(|| response.parse_json())
            .ok_or(response.body.clone())?;
        self.cursor = changes["cursor"].as_str().unwrap().into();
        let declarations = changes["declarations"].as_array().unwrap();
        if changes["has_new_declarations"] == true {
            self.declarations.clone_from(declarations);
        }
        for range in changes["removed"].as_array().unwrap() {
            let (from, to) = (range["from"].as_str().unwrap(), range["to"].as_str());
            self.rows.retain(|(sensor, _, timestamp, ..), _| {
                range["sensor"] != *sensor
                    || timestamp.as_str() < from
                    || to.is_some_and(|to| to <= timestamp.as_str())
            });
        }
        let selected_verdict =
            (self.parameters.split('&')).find_map(|own| own.strip_prefix("verdict="));
        for range in changes["updated"].as_array().unwrap() {
            self.rows.retain(|(sensor, _, timestamp, ..), row| {
                if range["sensor"] == *sensor
                    && timestamp.as_str() >= range["from"].as_str().unwrap()
                {
                    (row["verdict"], row["reason"]) =
                        (range["verdict"].clone(), range["reason"].clone());
                }
                selected_verdict.is_none_or(|verdict| row["verdict"] == verdict)
            });
        }
        for row in serde_json::from_value::<Vec<Value>>(changes["rows"].take()).unwrap() {
            let get_text = |name: &str| row[name].as_str().unwrap().to_owned();
            let value = &row[if row["value"].is_null() {
                "claimed_value"
            } else {
                "value"
            }];
            let key = (
                get_text("sensor"),
                row["index"].as_u64().unwrap(),
                get_text("timestamp"),
                get_text("variable"),
                value.to_string(),
            );
            self.received_row_count += 1;
            match selected_verdict {
                Some(verdict) if row["verdict"] != verdict => self.rows.remove(&key),
                _ => self.rows.insert(key, row),
            };
        }
        Ok(changes)
    }

    pub fn update_from(&mut self, address: SocketAddr) -> Result<Vec<Value>, String> {
        while self.apply_response(address)?["has_more"] == true {}
        Ok(self.rows.values().cloned().collect())
    }

    /// Asserts that the first complete copy after every earlier proof has expired is `expected`.
    #[track_caller]
    pub fn assert_rows(&mut self, cluster: &Cluster, expected: &[Value]) {
        let actual = wait_for("a complete copy", || self.update(cluster));
        compare_rows(&format!("changes?{}", self.parameters), &actual, expected).unwrap();
    }
}

fn start_verified_basin() -> Cluster {
    let cluster = start_basin();
    cluster.run_fleet("6s");
    wait_until_verified(&cluster);
    cluster
}

fn start_second_gateway(cluster: &Cluster) -> (SocketAddr, BackgroundProcess) {
    let address = allocate_gateway_address(&cluster.get_path("deployment")).unwrap();
    let gateway = cluster.spawn_command(&["gateway", "--listen", &address.to_string()]);
    wait_until("the second gateway listens", || {
        TcpStream::connect(address).is_ok()
    });
    (address, gateway)
}

fn query_selected_rows(cluster: &Cluster, member: &str, value: &str) -> Vec<Value> {
    let mut rows = query_all_rows(cluster, &[]).unwrap();
    rows.retain(|row| row[member] == value);
    rows
}

fn count_received_readings(cluster: &Cluster) -> usize {
    let metrics = fetch_ok(cluster, "/metrics").body;
    let (_, sample) = metrics
        .split_once("replica_received_readings{cell=\"0\"} ")
        .unwrap();
    sample.lines().next().unwrap().parse().unwrap()
}

#[test]
fn copies_follow_records_across_a_crash_and_a_restored_replica_without_another_read() {
    let cluster = start_verified_basin();
    let mut copies = ["", "verdict=verified", "verdict=tainted"].map(FeedCopy::new);
    let mut assert_copies = || {
        wait_for_new_proofs(&cluster);
        copies[0].assert_rows(&cluster, &query_all_rows(&cluster, &[]).unwrap());
        copies[1].assert_rows(
            &cluster,
            &query_selected_rows(&cluster, "verdict", "verified"),
        );
        copies[2].assert_rows(
            &cluster,
            &query_selected_rows(&cluster, "verdict", "tainted"),
        );
        copies[2].rows.len()
    };
    let start_gateway = || cluster.run_ok(&["up", "--timeout", "120s"]);
    assert_eq!(assert_copies(), 0);
    stop_gateway(&cluster, Signal::TERM);
    let directory = cluster.get_path("deployment/gateway/replica");
    let read_file = |entry: std::io::Result<std::fs::DirEntry>| {
        entry.map(|entry| (std::fs::read(entry.path()).unwrap(), entry.path()))
    };
    let original_files = Vec::from_iter(
        std::fs::read_dir(&directory)
            .unwrap()
            .map(|entry| read_file(entry).unwrap()),
    );
    start_gateway();
    assert_eq!(assert_copies(), 0);

    let received_count = count_received_readings(&cluster);
    let id = declare_subject(&cluster, ["--sensor", "sensor-0"], 3_600_000);
    let tainted_count = assert_copies();
    fetch_ok(&cluster, "/api/v1/readings?sensor=sensor-0");
    // Only the open range at the end of the sensor is evaluated again.
    assert!(
        tainted_count >= 20
            && count_received_readings(&cluster) - received_count < tainted_count / 2
    );

    // The restored replica has seen neither record, and they cancel each other.
    stop_gateway(&cluster, Signal::KILL);
    std::fs::remove_dir_all(&directory)
        .and_then(|()| std::fs::create_dir(&directory))
        .unwrap();
    (original_files.iter()).for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    cluster.run_ok(&["withdraw", &id, "--reason", "test", "--yes"]);
    start_gateway();
    assert_eq!(assert_copies(), 0);
}

#[test]
fn a_client_that_accepts_changed_ranges_gets_a_declaration_without_its_rows() {
    let cluster = start_verified_basin();
    let mut copies = [
        "changed_ranges=true",
        "changed_ranges=true&verdict=verified",
        "changed_ranges=true&verdict=tainted",
        "",
    ]
    .map(FeedCopy::new);
    // Returns the number of rows that each copy has received for this.
    let mut update_copies = || {
        wait_for_new_proofs(&cluster);
        let rows = query_all_rows(&cluster, &[]).unwrap();
        copies.each_mut().map(|copy| {
            let mut expected = rows.clone();
            if let Some((_, verdict)) = copy.parameters.split_once("verdict=") {
                expected.retain(|row| row["verdict"] == verdict);
            }
            copy.assert_rows(&cluster, &expected);
            std::mem::take(&mut copy.received_row_count)
        })
    };
    update_copies();
    let id = declare_subject(&cluster, ["--sensor", "sensor-0"], 3_600_000);
    let counts = update_copies();
    let tainted_count = query_selected_rows(&cluster, "verdict", "tainted").len();
    assert!(
        counts[0].max(counts[1]) < tainted_count / 2 && counts[2].min(counts[3]) >= tainted_count,
        "{counts:?} for {tainted_count} tainted rows"
    );
    cluster.run_ok(&["withdraw", &id, "--reason", "test", "--yes"]);
    update_copies();
}

#[test]
fn a_correction_relabels_rows_and_moves_them_into_and_out_of_a_selection() {
    let cluster = start_verified_basin();
    let mut copies = ["", "site=site-0", "site=site-1", "attribute=owner:north"].map(FeedCopy::new);
    for table in [
        "sensor-0,site-0,value,m,north\nsensor-1,site-1,value,m,south\nsensor-2,site-1,value,m,south",
        "sensor-0,site-0,stage,ft,south\nsensor-1,site-0,value,m,north\nsensor-2,site-1,value,m,south",
    ] {
        std::fs::write(
            cluster.get_path("corrected.csv"),
            format!("id,site,variables,units,owner\n{table}\n"),
        )
        .unwrap();
        let arguments =
            "add --sensors-file corrected.csv --update --correct-past --reason test --yes";
        cluster.run_ok(&Vec::from_iter(arguments.split(' ')));
        wait_for_new_proofs(&cluster);
        let north_sensor = table
            .lines()
            .find(|line| line.ends_with("north"))
            .unwrap()
            .split(',')
            .next()
            .unwrap();
        copies[0].assert_rows(&cluster, &query_all_rows(&cluster, &[]).unwrap());
        copies[1].assert_rows(&cluster, &query_selected_rows(&cluster, "site", "site-0"));
        copies[2].assert_rows(&cluster, &query_selected_rows(&cluster, "site", "site-1"));
        copies[3].assert_rows(
            &cluster,
            &query_selected_rows(&cluster, "sensor", north_sensor),
        );
    }
    assert!(copies[1].rows.values().any(|row| row["unit"] == "ft"));
}

#[test]
fn a_client_that_alternates_between_two_gateways_loses_nothing() {
    let (cluster, mut copy) = (start_basin(), FeedCopy::default());
    let (second_address, _second_gateway) = start_second_gateway(&cluster);
    let mut addresses = [
        cluster.open_deployment().get_gateway_address(),
        second_address,
    ]
    .into_iter()
    .cycle();
    let mut fleet = cluster.spawn_fleet("8s");
    wait_until("the copy has rows", || {
        copy.update(&cluster).is_ok_and(|rows| rows.len() > 60)
    });
    declare_subject(&cluster, ["--sensor", "sensor-1"], 1000);
    while fleet.is_running() {
        drop(copy.apply_response(addresses.next().unwrap()));
    }
    fleet.wait_for_success();
    wait_for("the copy to equal query", || {
        let expected = query_all_rows(&cluster, &[])?;
        compare_rows(
            "changes",
            &copy.update_from(addresses.next().unwrap())?,
            &expected,
        )
    });
}

#[test]
fn a_cell_without_a_quorum_is_named_and_catches_up() {
    let cluster = Cluster::initialize(
        14,
        2,
        &["--sample-period", "200ms", "--testimony-interval", "500ms"],
    );
    cluster.run_ok(&["up", "--timeout", "120s"]);
    let (address, mut copy) = (
        cluster.open_deployment().get_gateway_address(),
        FeedCopy::default(),
    );
    cluster.run_fleet("3s");
    wait_until_verified(&cluster);
    let mut expected = query_all_rows(&cluster, &[]).unwrap();
    expected.sort_by_key(|row| row["sensor"].to_string());
    let cut_off = fetch_ok(&cluster, "/api/v1/sensors/sensor-0").parse_json();
    let signal_stations = |signal| {
        for station in &cut_off["notaries"].as_array().unwrap()[..3] {
            cluster.signal_station(station.as_str().unwrap(), signal);
        }
    };
    signal_stations(Signal::STOP);
    wait_until("the cell's proof has expired", || {
        let response = send_request_to(address, "/api/v1/changes?from=now");
        response.status == 200 && response.parse_json()["cells_without_quorum"][0].is_string()
    });
    let changes = wait_for("the other cell", || copy.apply_response(address));
    let cell = cut_off["cell"].to_string().replace('"', "");
    assert_eq!(changes["cells_without_quorum"], serde_json::json!([cell]));
    assert_eq!(changes["cells"].as_object().unwrap().len(), 1);
    let other_rows = Vec::from_iter(
        expected
            .iter()
            .filter(|row| row["sensor"] == "sensor-1")
            .cloned(),
    );
    copy.assert_rows(&cluster, &other_rows);
    signal_stations(Signal::CONT);
    wait_for("the copy to equal query", || {
        compare_rows("changes", &copy.update(&cluster)?, &expected)
    });
    assert_eq!(copy.received_row_count, expected.len());
}

#[test]
fn a_copy_keeps_the_readings_that_lose_a_fork_when_the_replica_is_rebuilt() {
    let (cluster, mut copy) = (start_basin(), FeedCopy::default());
    cluster.run_fleet("1s");
    let stolen = cluster.get_path("stolen");
    std::fs::create_dir(&stolen).unwrap();
    let mut copy_command = std::process::Command::new("cp");
    copy_command.current_dir(cluster.get_path("deployment"));
    let copy_command = copy_command
        .args(["-a", "deployment.toml", "registry", "coverage", "sensors"])
        .arg(&stolen);
    assert!(copy_command.status().unwrap().success());
    let acked_count = cluster.read_history().acked.len();
    let fleet = cluster.spawn_fleet("300s");
    // Synthetic values depend only on the index, so the copy must not keep the pace of the original.
    wait_until("the original is ahead of the copy", || {
        cluster.read_history().acked.len() >= acked_count + 50
    });
    let thief = cluster.spawn_command(&["sensor", "--deployment", "stolen", "--id", "sensor-0"]);
    wait_until("the cell declares the sensor", || {
        fetch_ok(&cluster, "/metrics")
            .body
            .contains("unreviewed_sensors{cell=\"0\"} 1")
    });
    for process in [&fleet, &thief] {
        let pid = rustix::process::Pid::from_child(&process.0);
        rustix::process::kill_process(pid, Signal::TERM).unwrap();
    }
    let mut wait_for_copy = || {
        wait_for("the copy to have the rows of the clone", || {
            let (mut expected, mut actual) =
                (query_all_rows(&cluster, &[])?, copy.update(&cluster)?);
            [&mut expected, &mut actual]
                .into_iter()
                .for_each(|rows| rows.sort_by_key(Value::to_string));
            let has_fork = expected
                .iter()
                .any(|row| row["sensor"] == "sensor-0" && row["value"].is_null());
            has_fork
                .then_some(())
                .ok_or("query has no row of the clone")?;
            compare_rows("changes", &actual, &expected)
        });
    };
    wait_for_copy();
    stop_gateway(&cluster, Signal::KILL);
    std::fs::remove_dir_all(cluster.get_path("deployment/gateway/replica")).unwrap();
    cluster.run_ok(&["up", "--timeout", "120s"]);
    wait_for_copy();
}

#[test]
fn a_batch_that_another_gateway_has_resumed_is_checked_again() {
    let cluster = Cluster::initialize(7, 40, &["--testimony-interval", "500ms"]);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    // One response has about 100,000 readings.
    while count_received_readings(&cluster) < 120_000
        || query_all_rows(&cluster, &[]).unwrap_or_default().len() < 110_000
    {
        cluster.run_ok(&["fleet", "--duration", "3s", "--saturate", "2000"]);
    }
    wait_until_verified(&cluster);
    let first_address = cluster.open_deployment().get_gateway_address();
    let mut copy = FeedCopy::default();
    wait_for("the first gateway to be complete", || {
        FeedCopy::default().update(&cluster)
    });
    let first = wait_for("a quorum", || copy.apply_response(first_address));
    assert_eq!(first["has_more"], true);
    let first_count = copy.rows.len();
    // A gateway without a replica ends the batch before it has read the remaining rows.
    let (second_address, _second_gateway) = start_second_gateway(&cluster);
    wait_for("the second gateway", || copy.apply_response(second_address));
    let mut actual = wait_for("a complete copy", || copy.update_from(first_address));
    let mut expected = query_all_rows(&cluster, &[]).unwrap();
    assert!(first_count < expected.len());
    for rows in [&mut actual, &mut expected] {
        rows.sort_by_cached_key(|row| (row["sensor"].to_string(), row["index"].as_u64()));
    }
    compare_rows("changes", &actual, &expected).unwrap();
    // Even if the second gateway was quick, the first cannot know which state of the rows it has sent.
    assert!(copy.received_row_count > expected.len());
}

#[test]
fn a_revocation_removes_the_rows_and_declarations_that_it_voids() {
    let cluster = start_basin();
    let table = "id,site,variables,units,sample period\nz,weir,value,m,200ms\n";
    std::fs::write(cluster.get_path("added.csv"), table).unwrap();
    let run_with_key = |key: &str, line: &str| {
        let mut command = cluster.build_command(&Vec::from_iter(line.split(' ')));
        let output = command.env("PASTNET_OPERATOR_KEY", key).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    };
    let add_sensor = |key: &str| {
        cluster.run_ok(&[
            "key", "issue", "--role", "operator", "--name", key, "--output", key,
        ]);
        run_with_key(key, "add --sensors-file added.csv --yes");
        cluster.run_fleet("3s");
        wait_until_verified(&cluster);
    };
    let theft_time =
        pastnet_client::rows::format_timestamp(pastnet_deployment::time::get_wall_time_ms());
    add_sensor("stolen");
    run_with_key(
        "stolen",
        "declare --sensor sensor-0 --at now --reason test --yes",
    );
    let mut copies = ["", "site=weir", "sensor=z", "sensor=sensor-0"].map(FeedCopy::new);
    let assert_copies = |copies: &mut [FeedCopy; 4]| {
        std::thread::sleep(PROOF_EXPIRY);
        copies[0].assert_rows(&cluster, &query_all_rows(&cluster, &[]).unwrap());
        copies[1].assert_rows(&cluster, &query_selected_rows(&cluster, "site", "weir"));
        copies[2].assert_rows(&cluster, &query_selected_rows(&cluster, "sensor", "z"));
        copies[3].assert_rows(
            &cluster,
            &query_selected_rows(&cluster, "sensor", "sensor-0"),
        );
        (copies[1].rows.is_empty(), copies[3].declarations.len())
    };
    assert_eq!(assert_copies(&mut copies), (false, 1));
    let mut idle_copy = FeedCopy::default();
    idle_copy.assert_rows(&cluster, &query_all_rows(&cluster, &[]).unwrap());
    let revocation = "key revoke --name stolen --reason stolen --yes --void-from";
    cluster.run_ok(&Vec::from_iter(
        revocation.split(' ').chain([&theft_time[..]]),
    ));
    assert_eq!(assert_copies(&mut copies), (true, 0));

    // An honest sensor takes the name.
    add_sensor("honest");
    assert_eq!(assert_copies(&mut copies), (false, 0));
    idle_copy.assert_rows(&cluster, &query_all_rows(&cluster, &[]).unwrap());
}

#[test]
fn a_copy_loses_its_rows_when_a_correction_ends_its_site_or_attribute() {
    let cluster = start_verified_basin();
    let mut copies = ["site=weir", "attribute=owner:north"].map(FeedCopy::new);
    for (row, is_selected) in [("weir,value,m,north", true), ("ditch,value,m,", false)] {
        let table = format!("id,site,variables,units,owner\nsensor-0,{row}\n");
        std::fs::write(cluster.get_path("corrected.csv"), table).unwrap();
        let arguments =
            "add --sensors-file corrected.csv --update --correct-past --reason test --yes";
        cluster.run_ok(&Vec::from_iter(arguments.split(' ')));
        std::thread::sleep(PROOF_EXPIRY);
        let expected = query_selected_rows(&cluster, "site", "weir");
        assert_eq!(expected.is_empty(), !is_selected);
        copies
            .iter_mut()
            .for_each(|copy| copy.assert_rows(&cluster, &expected));
    }
}

#[test]
fn a_copy_is_not_complete_while_the_history_table_is_unreadable_and_loses_nothing_at_a_restart() {
    let (cluster, mut copy) = (start_verified_basin(), FeedCopy::default());
    let expected = query_all_rows(&cluster, &[]).unwrap();
    let (root, gateway) = (
        cluster.open_deployment().get_root_fingerprint(),
        cluster.get_path("deployment/gateway"),
    );
    let table = gateway.join(format!("archive/v1/{root}/history"));
    let start_gateway = || {
        cluster.run_ok(&["up", "--timeout", "120s"]);
        wait_until("the replica is complete", || {
            (fetch_ok(&cluster, "/metrics").body)
                .contains("replica_incomplete_sensors{cell=\"0\"} 0")
        });
    };
    wait_until("the table has facts", || {
        table.join("facts/cell-0").exists() && table.join("snapshots").exists()
    });
    // A new replica leaves the table's chains in the table.
    stop_gateway(&cluster, Signal::TERM);
    std::fs::remove_dir_all(gateway.join("replica")).unwrap();
    start_gateway();
    stop_gateway(&cluster, Signal::TERM);
    std::fs::rename(&table, gateway.join("offline")).unwrap();
    std::fs::write(&table, "").unwrap();
    start_gateway();
    let address = cluster.open_deployment().get_gateway_address();
    for _ in 0..8 {
        let changes = wait_for("a response", || copy.apply_response(address));
        assert_eq!(
            changes["has_more"],
            true,
            "{} of {} rows",
            copy.rows.len(),
            expected.len()
        );
    }
    stop_gateway(&cluster, Signal::KILL);
    std::fs::remove_file(&table).unwrap();
    std::fs::rename(gateway.join("offline"), &table).unwrap();
    start_gateway();
    copy.assert_rows(&cluster, &expected);
}

#[test]
fn a_cursor_of_an_earlier_release_repairs_its_copy() {
    let (cluster, mut copy) = (start_verified_basin(), FeedCopy::default());
    let expected = query_all_rows(&cluster, &[]).unwrap();
    copy.assert_rows(&cluster, &expected);
    // Those of 0.4.0, 0.5.0 and 0.6.0 claim the rows of cell 0 as of the year 2100.
    for cursor in [
        "~AQAAAQABYWJjZGVmgLCP5rJ3gLCP5rJ3BgAA",
        "~~AQAAAAEAAWFiY2RlZoCwj-ayd4Cwj-aydwYAAAABAA",
        "~~~AQAAAAEAAWFiY2RlZoCwj-ayd4Cwj-aydwYAAAABAA",
    ] {
        // One row is missing, one has a wrong verdict, and one does not exist.
        let (mut key, row) = copy.rows.pop_first().unwrap();
        copy.rows.values_mut().nth(1).unwrap()["verdict"] = "tainted".into();
        key.1 = 1000;
        copy.rows.insert(key, row);
        copy.cursor = cursor.into();
        copy.assert_rows(&cluster, &expected);
    }
}

#[test]
fn a_removal_spares_the_rows_of_another_sensor_with_the_same_name() {
    let cluster = Cluster::initialize(
        14,
        2,
        &["--sample-period", "200ms", "--testimony-interval", "500ms"],
    );
    cluster.run_ok(&["up", "--timeout", "120s"]);
    let laptop = cluster.create_second_machine();
    laptop.queue_signed_sensors(
        &[("z", "weir")],
        pastnet_deployment::time::get_wall_time_ms(),
    );
    let registry = laptop.open_deployment().load_registry().unwrap();
    let cell = registry.find_sensor("z").unwrap().cell();
    let (_, old) = (registry.list_sensors().find(|(id, _)| id.cell() != cell)).unwrap();
    cluster.run_ok(&["replace-sensor", "--id", &old.name, "--new-id", "z"]);
    cluster.run_fleet("3s");
    wait_until_verified(&cluster);
    let (mut copy, expected) = (
        FeedCopy::new("sensor=z"),
        query_selected_rows(&cluster, "sensor", "z"),
    );
    assert!(!expected.is_empty());
    copy.assert_rows(&cluster, &expected);

    let changes = laptop.open_deployment().list_unpublished_changes().unwrap();
    let records = Vec::from_iter(changes.into_iter().flat_map(|change| change.records));
    let connection = pastnet::connection::Connection::open(&laptop.get_path("deployment")).unwrap();
    connection.write_records(&records).unwrap();
    std::thread::sleep(PROOF_EXPIRY);
    copy.assert_rows(&cluster, &expected);
    // This replaces the rows of the sensor that has none.
    let annotate = "annotate --site weir --variable value --from 2020-01-01T00:00:00Z --to now --exclude --reason test --yes";
    cluster.run_ok(&Vec::from_iter(annotate.split(' ')));
    std::thread::sleep(PROOF_EXPIRY);
    copy.assert_rows(&cluster, &expected);
}

#[test]
fn a_copy_gets_the_uncertified_readings_of_a_declared_sensor_in_a_closed_range() {
    let (cluster, mut copy) = (start_verified_basin(), FeedCopy::default());
    let (rows, _) = cluster.query_rows(&["--sensor", "sensor-0"]);
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let sensor = registry.find_sensor("sensor-0").unwrap();
    let issuer = deployment.load_issuer().unwrap();
    let state = issuer.issue_state(&registry, sensor, 0).unwrap();
    let (layout, socket) = (
        state.config().layout(),
        UdpSocket::bind("127.0.0.1:0").unwrap(),
    );
    // Sends another reading with `index` and no valid witness, until `query` has it.
    let send_fork = |index: u32| {
        let timestamp = rows[index as usize]["timestamp"].as_str().unwrap();
        let timestamp_ms = timestamp
            .parse::<jiff::Timestamp>()
            .unwrap()
            .as_millisecond();
        let witness_bytes = layout.get_due_slots(index).len() * usize::from(layout.witness_length);
        let blocks = [OwnedBlock {
            reading: OwnedReading::forge(index, timestamp_ms as u64 + 1, 0),
            witnesses: vec![7; witness_bytes],
        }];
        wait_until("the stations hold the fork", || {
            for origin in [3, 4] {
                let key = LinkKey(state.get_slot_keys(origin).link_key);
                let frames = encode_frames(sensor, 0, origin, &key, FrameMode::Unicast, &blocks);
                let address = registry.list_stations().next().unwrap().radio_address;
                socket.send_to(&frames[0], address).unwrap();
            }
            let (rows, _) = cluster.query_rows(&["--sensor", "sensor-0", "--all-rows"]);
            (rows.iter()).any(|row| row["index"] == index && row["value"].is_null())
        });
    };
    let mut wait_for_copy = |fork_count: usize| {
        wait_for("the copy to have the forks", || {
            let (mut expected, mut actual) =
                (query_all_rows(&cluster, &[])?, copy.update(&cluster)?);
            let forks = expected.iter().filter(|row| row["value"].is_null());
            assert_eq!(forks.count(), fork_count);
            for rows in [&mut expected, &mut actual] {
                rows.sort_by_key(Value::to_string);
            }
            compare_rows("changes", &actual, &expected)
        });
    };
    wait_for_copy(0);
    // Default output omits this one until the declaration.
    send_fork(3);
    cluster.run_ok(&[
        "declare", "--sensor", "sensor-0", "--at", "now", "--reason", "cloned", "--yes",
    ]);
    wait_for_copy(1);
    stop_gateway(&cluster, Signal::TERM);
    send_fork(5);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    wait_for_copy(2);
}

#[test]
fn a_complete_cell_waits_for_the_batches_of_the_others_behind_a_load_balancer() {
    let cluster = Cluster::initialize(
        14,
        6,
        &["--testimony-interval", "500ms", "--seal-interval", "4s"],
    );
    cluster.run_ok(&["up", "--timeout", "120s"]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    // Each sensor fills its cell's share of a response. Where the replica splits a series decides whether
    // one more response ends the batch, so the first cell takes 1 or 2 and the second 3 or 4.
    let values = "value\n".to_owned() + &"1.5\n".repeat(50_000);
    std::fs::write(cluster.get_path("values.csv"), values).unwrap();
    let mut replays = Vec::new();
    for (cell, sensor_count) in registry.list_cells().into_iter().zip([1, 3]) {
        let sensors = Vec::from_iter(registry.list_cell_sensors(cell));
        for (_, sensor) in &sensors[sensors.len() - sensor_count..] {
            let replay = [
                "replay",
                "--sensor",
                &sensor.name,
                "values.csv",
                "--column",
                "value",
            ];
            replays.push(cluster.spawn_command(&replay));
        }
    }
    replays
        .iter_mut()
        .for_each(BackgroundProcess::wait_for_success);
    wait_until("no reading is pending", || {
        cluster.query_rows(&["--all", "--verdict", "pending"]) == (Vec::new(), true)
    });
    let (second_address, _second_gateway) = start_second_gateway(&cluster);
    let addresses = [
        second_address,
        cluster.open_deployment().get_gateway_address(),
    ];
    // The response without its rows, and their number.
    let fetch_head = |address: SocketAddr, cursor: &str| {
        let response = send_request_to(address, &format!("/api/v1/changes?cursor={cursor}"));
        let (head, rows) = response.body.split_once(",\"rows\":[")?;
        let head = serde_json::from_str::<Value>(&format!("{head}}}")).ok()?;
        Some((head, rows.matches("\"verdict\":").count()))
    };
    for address in addresses {
        let mut cursor = String::new();
        wait_until("the gateway has read everything", || {
            fetch_head(address, &cursor).is_some_and(|(head, _)| {
                cursor = head["cursor"].as_str().unwrap().into();
                head["has_more"] == false && head["cells_without_quorum"] == serde_json::json!([])
            })
        });
    }
    // A proof can expire on a loaded machine, which rightly ends the pause. Without the pause, every
    // client gets the rows of the first cell twice.
    wait_for("a complete copy that has got each row once", || {
        let (mut cursor, mut row_count) = (String::new(), 0);
        for address in addresses.into_iter().cycle().take(4) {
            let (head, count) = fetch_head(address, &cursor).ok_or("no quorum")?;
            (cursor, row_count) = (head["cursor"].as_str().unwrap().into(), row_count + count);
            if head["has_more"] == false && row_count == 4 * 50_000 {
                return Ok(());
            }
        }
        Err(format!("4 responses have {row_count} rows"))
    });
}
