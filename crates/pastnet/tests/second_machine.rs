//! Commands on an operator's machine whose registry is older than the stations', and with a cell down.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Command, Output, Stdio};

use common::{BackgroundProcess, Cluster, Signal, TIMEOUT, parse_json_lines, wait_until};
use pastnet_evidence::{RecordBody, Registry, Subject, list_station_cells};
use pastnet_protocol::CellId;
use serde_json::Value;

const FAST_PARAMETERS: [&str; 4] = ["--sample-period", "200ms", "--testimony-interval", "500ms"];

/// A copy of the deployment directory without the stations.
struct SecondMachine<'a> {
    cluster: &'a Cluster,
    old_registry: Vec<u8>,
}

impl<'a> SecondMachine<'a> {
    fn create(cluster: &'a Cluster) -> Self {
        let script = "mkdir -m 700 second && tar -cC deployment --exclude=stations --exclude=run \
                      --exclude=sensors . | tar -xpC second";
        let mut shell = Command::new("sh");
        let shell = shell.args(["-c", script]).current_dir(cluster.get_path(""));
        assert!(shell.status().unwrap().success());
        Self {
            cluster,
            old_registry: fs::read(cluster.get_path("second/registry")).unwrap(),
        }
    }

    /// Builds the command `line`, and restores the registry of the copy.
    fn build_command(&self, line: &str) -> Command {
        fs::write(self.cluster.get_path("second/registry"), &self.old_registry).unwrap();
        let mut command = self.cluster.build_command(&split_words(line));
        command.env("PASTNET_DEPLOYMENT", self.cluster.get_path("second"));
        command
    }

    fn run_command(&self, line: &str) -> Output {
        self.build_command(line).output().unwrap()
    }

    #[track_caller]
    fn run_ok(&self, line: &str) -> String {
        let output = self.run_command(line);
        assert!(output.status.success(), "{line}: {output:?}");
        format_output(&output)
    }
}

impl Drop for SecondMachine<'_> {
    fn drop(&mut self) {
        self.run_command("down");
    }
}

fn split_words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

#[track_caller]
fn run_line(cluster: &Cluster, line: &str) -> String {
    cluster.run_ok(&split_words(line)).trim().to_owned()
}

fn format_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned()
}

fn fetch_registry(cluster: &Cluster) -> Registry {
    run_line(cluster, "log");
    cluster.open_deployment().load_registry().unwrap()
}

fn list_member_names(registry: &Registry, cell: u16) -> Vec<String> {
    let members = registry.get_members(CellId(cell)).unwrap().iter();
    (members.map(|member| registry.get_station(member.station).unwrap().name.clone())).collect()
}

fn list_verdicts(cluster: &Cluster, sensor: &str) -> Vec<Value> {
    let (rows, is_complete) = cluster.query_rows(&["--sensor", sensor]);
    assert!(is_complete);
    let mut verdicts = Vec::from_iter(rows.iter().map(|row| row["verdict"].clone()));
    verdicts.dedup();
    verdicts
}

/// Runs `command`, calls `interleave` while it waits at its prompt, and then confirms.
fn run_with_prompt(mut command: Command, interleave: impl FnOnce()) -> Output {
    let command = command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut text = Vec::new();
    while !text.ends_with(b"[y/N] ") {
        let mut byte = [0];
        let result = child.stderr.as_mut().unwrap().read_exact(&mut byte);
        assert!(result.is_ok(), "{}", String::from_utf8_lossy(&text));
        text.extend(byte);
    }
    interleave();
    child.stdin.take().unwrap().write_all(b"y\n").unwrap();
    child.wait_with_output().unwrap()
}

#[test]
fn commands_decide_from_the_records_of_the_stations() {
    let cluster = Cluster::start(7, 3, &FAST_PARAMETERS);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    run_line(&cluster, "configure --time-zone America/Boise");
    let declaration = run_line(
        &cluster,
        "declare --sensor sensor-2 --at now --reason test --yes",
    );
    let second = SecondMachine::create(&cluster);
    run_line(&cluster, "configure --time-zone UTC");
    run_line(
        &cluster,
        &format!("withdraw {declaration} --reason test --yes"),
    );
    run_line(
        &cluster,
        "declare --station station-0 --station station-1 --station station-2 \
         --at 2020-01-01T00:00:00Z --reason test --yes",
    );
    run_line(&cluster, "add --stations 1 --relay-only");
    let variable = &cluster.query_rows(&["--sensor", "sensor-0"]).0[0]["variable"];
    let registry = fetch_registry(&cluster);
    let sensor = registry.get_sensor(registry.find_sensor("sensor-1").unwrap());
    let variables = sensor.unwrap().variables.iter();
    let names = Vec::from_iter(variables.map(|old| match old.name == *variable {
        true => "renamed",
        false => &old.name,
    }));
    let table = format!("id,variables\nsensor-1,{}\n", names.join(";"));
    fs::write(cluster.get_path("table.csv"), table).unwrap();
    run_line(
        &cluster,
        "add --sensors-file table.csv --update --correct-past --yes",
    );

    let withdrawal = format!("withdraw {declaration} --reason test --yes");
    let mut failures = Vec::new();
    // Without `--yes`, a command ends after its preview.
    for (line, is_success, expected) in [
        (&*withdrawal, false, "is not in force"),
        (
            "declare --sensor sensor-0 --at 2026-01-01T12:00 --reason test",
            false,
            "from 2026-01-01T12:00:00.000Z",
        ),
        (
            "declare --station station-3 --station station-4 --at 2020-01-01T00:00:00Z --reason test",
            false,
            "from verified to unverifiable",
        ),
        (
            "query --sensor sensor-0 --sensor sensor-1 --variable renamed",
            true,
            "sensor-1,",
        ),
        (
            "query --sensor sensor-0 --from 2100-01-01T00:00:00Z --to 2099-12-31T23:00",
            false,
            "--from is later than --to",
        ),
        ("status --json", true, "station-7"),
        (
            "move-station --id station-7 --host 127.0.0.1:9",
            true,
            "is now at",
        ),
    ] {
        let output = second.run_command(line);
        let text = format_output(&output);
        // `status` exits with 3 for the declared stations.
        let has_succeeded = matches!(output.status.code(), Some(0 | 3));
        if has_succeeded != is_success || !text.contains(expected) {
            failures.push(format!("{line}: expected {expected:?}, got {text}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn new_stations_get_ids_that_no_other_machine_has_used() {
    let cluster = Cluster::start(15, 2, &FAST_PARAMETERS);
    let registry = fetch_registry(&cluster);
    let mut stations = registry.list_stations();
    let relay = stations.find(|station| list_station_cells(&registry, station.id).is_empty());
    let relay = &relay.unwrap().name;
    let lost = list_member_names(&registry, 1)[..3].to_vec();
    let second = SecondMachine::create(&cluster);
    let member = &list_member_names(&registry, 0)[0];
    run_line(
        &cluster,
        &format!("replace-station --id {member} --new-id successor --reason test --yes"),
    );
    let assert_successor_is_kept = |station_count| {
        let registry = fetch_registry(&cluster);
        assert_eq!(list_member_names(&registry, 0)[0], "successor");
        assert_eq!(registry.list_stations().count(), station_count);
    };
    cluster.kill_station(relay);
    second.run_ok(&format!("replace-station --id {relay} --reason test --yes"));
    assert_successor_is_kept(17);
    lost.iter().for_each(|name| cluster.kill_station(name));
    second.run_ok(&format!(
        "recover-cell --lost {} --reason test --yes",
        lost.join(" ")
    ));
    assert_successor_is_kept(20);
}

#[test]
fn cell_without_a_quorum_stops_no_command_about_another_cell() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    let second = SecondMachine::create(&cluster);
    run_line(&cluster, "add --stations 7");
    let names = list_member_names(&fetch_registry(&cluster), 1);
    names[..3]
        .iter()
        .for_each(|name| cluster.kill_station(name));
    assert_eq!(second.run_command("status").status.code(), Some(4));
    let variable = &cluster.query_rows(&["--sensor", "sensor-0"]).0[0]["variable"];
    let annotation = format!(
        "annotate --site site-0 --variable {} --from 2026-01-01T00:00:00Z --to 2026-01-02T00:00:00Z \
         --flag ice --reason test --yes",
        variable.as_str().unwrap()
    );
    for line in [
        "query --site site-0",
        "exhibit --site site-0 --output exhibit",
        "records --site site-0 --output records.json",
        &annotation,
        "configure",
        "key list",
        "declare --sensor sensor-0 --at now --reason test --yes",
    ] {
        run_line(&cluster, line);
    }
}

#[test]
fn declaration_names_the_present_sensor_of_a_redefined_id() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    run_line(
        &cluster,
        "key issue --role operator --name field --output field.key",
    );
    fs::write(cluster.get_path("new.csv"), "id,sample period\nweir,1s\n").unwrap();
    let mut addition = cluster.build_command(&["add", "--sensors-file", "new.csv"]);
    let addition = addition.env("PASTNET_OPERATOR_KEY", "field.key").output();
    assert!(addition.unwrap().status.success());
    let second = SecondMachine::create(&cluster);
    let declaration = "declare --sensor weir --at 2020-01-01T00:00:00Z --reason test";
    let output = run_with_prompt(second.build_command(declaration), || {
        run_line(
            &cluster,
            "key revoke --name field --void-from 2020-01-01T00:00:00Z --reason test --yes",
        );
        run_line(&cluster, "add --sensors-file new.csv");
    });
    assert!(!output.status.success(), "{output:?}");
    second.run_ok(&format!("{declaration} --yes"));
    let registry = fetch_registry(&cluster);
    let sensor = registry.find_sensor("weir").unwrap();
    assert!(registry.get_compromise_time_ms(sensor).is_some());
}

#[test]
fn records_that_are_published_during_a_prompt_count() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    run_line(
        &cluster,
        "key issue --role operator --name field --output field.key",
    );
    let second = SecondMachine::create(&cluster);
    let revocation = cluster.build_command(&split_words("key revoke --name field --reason test"));
    let mut id = String::new();
    let output = run_with_prompt(revocation, || {
        let mut declaration = second.build_command(
            "declare --sensor sensor-0 --at 2020-01-01T00:00:00Z --reason test --yes",
        );
        let output = declaration
            .env("PASTNET_OPERATOR_KEY", "field.key")
            .output();
        id = String::from_utf8(output.unwrap().stdout).unwrap();
    });
    assert_eq!(list_verdicts(&cluster, "sensor-0"), ["tainted"]);
    assert!(!output.status.success());
    assert!(format_output(&output).contains(&format!("stays {}", &id[..12])));

    let withdrawal = format!("withdraw {id} --reason test");
    let output = run_with_prompt(second.build_command(&withdrawal), || {
        run_line(&cluster, &format!("{withdrawal} --yes"));
    });
    assert!(format_output(&output).contains("is not in force"));
}

#[test]
fn station_declaration_needs_a_quorum_to_find_the_latest_signature() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    cluster.kill_station("station-0");
    let line = "declare --station station-0 --at 2100-01-01T00:00:00Z --reason test --yes";
    let peers = Vec::from_iter((1..7).map(|number| format!("station-{number}")));
    (peers.iter()).for_each(|peer| cluster.signal_station(peer, Signal::STOP));
    let error = cluster.run_failing(&split_words(line));
    (peers.iter()).for_each(|peer| cluster.signal_station(peer, Signal::CONT));
    assert!(error.contains("--last-running"), "{error}");
    run_line(&cluster, line);
    let registry = fetch_registry(&cluster);
    let [record] = registry.list_station_declarations(registry.find_station("station-0").unwrap())
    else {
        panic!("expected one declaration");
    };
    assert!(matches!(
        record.get_body(),
        RecordBody::Declaration(declaration) if matches!(
            declaration.subject,
            Subject::Station { last_proven_period: Some(1..), .. }
        )
    ));
}

#[test]
fn log_completes_the_write_of_a_record_that_it_shows() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    let second = SecondMachine::create(&cluster);
    let names = list_member_names(&fetch_registry(&cluster), 0);
    let (minority, majority) = names.split_at(2);
    majority.iter().for_each(|name| cluster.kill_station(name));
    cluster.run_failing(&split_words(
        "declare --sensor sensor-0 --at 2020-01-01T00:00:00Z --reason test --yes",
    ));
    cluster.run_failing(&["log"]);
    minority.iter().for_each(|name| cluster.kill_station(name));
    run_line(
        &cluster,
        &format!(
            "up --timeout 120s --station {}",
            majority.join(" --station ")
        ),
    );
    let log = cluster.run_ok(&["log", "--json", "--sensor", "sensor-0"]);
    assert_eq!(parse_json_lines(log.as_bytes())[0]["state"], "effective");
    assert!(second.run_ok("log").contains("compromised from"));
}

#[test]
fn members_with_empty_disks_are_no_part_of_a_registry_quorum() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.assert_all_verified(&cluster.run_fleet("1s"));
    let names = ["station-0", "station-1", "station-5", "station-6"];
    names.iter().for_each(|name| cluster.kill_station(name));
    let _processes = [names[0], names[1]].map(|name| {
        let station = cluster.open_deployment().open_station(name).unwrap();
        fs::remove_dir_all(station.get_data_directory()).unwrap();
        let process = cluster.spawn_command(&["station", "--id", name]);
        wait_until("the station answers", || {
            cluster.get_service(name).fetch_report(TIMEOUT).is_ok()
        });
        process
    });
    let error = cluster.run_failing(&["log"]);
    assert!(error.contains("catching up"), "{error}");
}

#[test]
fn successor_gets_the_host_that_another_machine_has_published() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let second = SecondMachine::create(&cluster);
    cluster.kill_station("station-0");
    second.run_ok("move-station --id station-0 --host mast.invalid:12000");
    run_line(
        &cluster,
        "replace-station --id station-0 --new-id mast --reason test --yes",
    );
    let registry = fetch_registry(&cluster);
    let successor = registry.get_station(registry.find_station("mast").unwrap());
    assert_eq!(
        successor.unwrap().backhaul_addresses,
        ["mast.invalid:12000"]
    );
}

#[test]
fn replaced_sensors_get_relays_in_service_despite_an_old_coverage_file() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let add_sensor = |row: &str| {
        fs::write(
            cluster.get_path("new.csv"),
            format!("id,audible stations\n{row}\n"),
        )
        .unwrap();
        run_line(&cluster, "add --sensors-file new.csv");
    };
    run_line(&cluster, "add --stations 1 --relay-only");
    add_sensor("gauge,station-7");
    let second = SecondMachine::create(&cluster);
    add_sensor("weir,station-1");
    for (old, new) in [("station-7", "mast"), ("mast", "tower")] {
        run_line(
            &cluster,
            &format!("replace-station --id {old} --new-id {new} --reason test --yes"),
        );
    }
    run_line(&cluster, "replace-sensor --id gauge --new-id gauge-2");
    second.run_ok("replace-sensor --id gauge-2 --new-id gauge-3");
    second.run_ok("replace-sensor --id weir --new-id weir-2");
    let table = second.run_ok("list sensors");
    let row = table.lines().find(|row| row.starts_with("gauge-3,"));
    assert!(row.unwrap().contains("tower"), "{table}");
    second.run_ok("sensor --id weir-2 --export weir-2.state");
}

#[test]
fn replacement_gets_an_id_that_is_free_after_its_wait() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let second = SecondMachine::create(&cluster);
    // The cell has a quorum only with station-0, so its replacement waits.
    cluster.kill_station("station-5");
    cluster.kill_station("station-6");
    let mut command = cluster.build_command(&split_words(
        "replace-station --id station-0 --new-id successor --reason test --yes",
    ));
    let mut replacement = BackgroundProcess(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(replacement.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("waiting for cell")));
    second.run_ok("add --stations 1 --relay-only");
    run_line(&cluster, "up --timeout 120s --station station-5");
    replacement.wait_for_success();
    assert_eq!(fetch_registry(&cluster).list_stations().count(), 9);
}

#[test]
fn retired_stations_do_not_acknowledge_a_write() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let second = SecondMachine::create(&cluster);
    let names = list_member_names(&fetch_registry(&cluster), 0);
    // Another deployment reserves three free addresses.
    let reservation = Cluster::initialize(7, 1, &[]);
    let unused = reservation.open_deployment().load_registry().unwrap();
    for (name, station) in names[..3].iter().zip(unused.list_stations()) {
        cluster.kill_station(name);
        let mut copy = Command::new("cp");
        copy.args(["-a", &format!("deployment/stations/{name}"), name]);
        assert!(
            copy.current_dir(cluster.get_path(""))
                .status()
                .unwrap()
                .success()
        );
        let host = &station.backhaul_addresses[0];
        run_line(
            &cluster,
            &format!("replace-station --id {name} --host {host} --no-wait --reason test --yes"),
        );
        cluster.start_stations();
    }
    // Two members and the three retired stations are a quorum of the old registry.
    let mut majority = list_member_names(&fetch_registry(&cluster), 0);
    majority.retain(|name| !names[3..5].contains(name));
    majority.iter().for_each(|name| cluster.kill_station(name));
    let _processes = Vec::from_iter(
        (names[..3].iter()).map(|name| cluster.spawn_command(&["station", "--directory", name])),
    );
    let output = second.run_command("declare --sensor sensor-0 --at now --reason test --yes");
    assert!(
        format_output(&output).contains("not acknowledged"),
        "{output:?}"
    );
}
