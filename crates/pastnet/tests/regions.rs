//! The loss of many stations at once, on real processes.

mod common;

use std::collections::BTreeSet;
use std::net::{TcpListener, UdpSocket};

use common::{Cluster, wait_until};
use rustix::process::{Pid, Signal, kill_process};

const FAST_PARAMETERS: [&str; 6] = [
    "--sample-period",
    "200ms",
    "--testimony-interval",
    "500ms",
    "--seal-interval",
    "5s",
];

/// Returns the names of each cell's members.
fn list_cells(cluster: &Cluster) -> Vec<Vec<String>> {
    let registry = cluster.open_deployment().load_registry().unwrap();
    let list_members = |cell| {
        let members = registry.get_members(cell).unwrap().iter();
        members
            .map(|it| registry.get_station(it.station).unwrap().name.clone())
            .collect()
    };
    registry
        .list_cells()
        .into_iter()
        .map(list_members)
        .collect()
}

#[test]
fn cell_without_a_quorum_stops_no_command_about_another() {
    let cluster = Cluster::start(14, 4, &FAST_PARAMETERS);
    let cells = list_cells(&cluster);
    cells[0][..3]
        .iter()
        .for_each(|name| cluster.kill_station(name));
    let registry = cluster.open_deployment().load_registry().unwrap();
    let [stopped, working] = [0, 1].map(|cell| {
        registry
            .list_sensors()
            .find(|(id, _)| id.cell().0 == cell)
            .unwrap()
            .1
    });

    cluster.run_ok(&["log", "--sensor", &working.name]);
    cluster.run_ok(&["log", "--site", &working.site]);
    cluster.run_ok(&["log", "--station", &cells[1][0]]);
    cluster.run_failing(&["log", "--sensor", &stopped.name]);

    let write_table = |rows: String| {
        std::fs::write(cluster.get_path("new.csv"), format!("id,site\n{rows}")).unwrap()
    };
    // The stopped cell may have any new id.
    write_table(format!("twin,{}\n", working.site));
    let error = cluster.run_failing(&["add", "--sensors-file", "new.csv"]);
    assert!(error.contains("cell 0 has no quorum"), "{error}");
    let update = ["add", "--sensors-file", "new.csv", "--update", "--yes"];
    write_table(format!("{},{}\n", working.name, stopped.site));
    let error = cluster.run_failing(&update);
    assert!(error.contains("cell 0 has no quorum"), "{error}");
    let mut others = registry.list_cell_sensors(pastnet_protocol::CellId(1));
    let site = &others.nth(1).unwrap().1.site;
    write_table(format!(
        "{},{}\n{},{site}\n",
        stopped.name, stopped.site, working.name
    ));
    cluster.run_ok(&update);
    let registry = cluster.open_deployment().load_registry().unwrap();
    assert_eq!(registry.find_sensor("twin"), None);
    assert_eq!(registry.list_site_sensors(site).len(), 2);
    cluster.run_ok(&["query", "--site", site]);
}

#[test]
fn interrupted_command_replaces_the_lost_stations_of_all_cells_under_load() {
    let cluster = Cluster::start(
        16,
        6,
        &[&FAST_PARAMETERS[..], &["--audible-stations", "7"]].concat(),
    );
    let cells = list_cells(&cluster);
    let mut fleet = cluster.spawn_fleet("1h");
    wait_until("the first acks", || {
        cluster.get_path("history.jsonl").exists() && cluster.read_history().acked.len() > 30
    });
    let lost = Vec::from_iter(
        cells[0][..3]
            .iter()
            .chain(&cells[1][..2])
            .map(String::as_str),
    );
    let spares = "id,latitude,longitude\nspare,45.4,-113.6\n";
    std::fs::write(cluster.get_path("spares.csv"), spares).unwrap();
    let options = [
        "replace-region",
        "--spares-file",
        "spares.csv",
        "--reason",
        "Fire",
        "--archive",
        "none",
        "--yes",
    ];
    let error = cluster.run_failing(&[&options[..], &["--lost"], &lost].concat());
    assert!(error.contains("answers, so it is not lost"), "{error}");

    lost.iter().for_each(|name| cluster.kill_station(name));
    let arguments = [
        &options[..],
        &["--center", "44.7,-114.3", "--radius-km", "500"],
    ]
    .concat();
    let plan = cluster
        .run_command(&[&arguments[..], &["--dry-run"]].concat())
        .stderr;
    let plan = String::from_utf8(plan).unwrap();
    let counts = [
        "recover cell 0",
        "replace in cell 1",
        "by the spare",
        "on the host of",
        "in place",
    ];
    assert_eq!(
        counts.map(|text| plan.matches(text).count()),
        [3, 2, 1, 2, 2],
        "{plan}"
    );
    let process = cluster.spawn_command(&arguments);
    wait_until("the recovery", || list_cells(&cluster)[0] != cells[0]);
    drop(process);
    cluster.run_ok(&arguments);
    assert_eq!(cluster.run_ok(&arguments), "");

    let members = list_cells(&cluster).concat();
    assert!(
        members.contains(&"spare".to_owned())
            && !members.iter().any(|it| lost.contains(&it.as_str()))
    );
    let registry = cluster.open_deployment().load_registry().unwrap();
    assert_eq!(registry.list_stations().count(), 16 + 5);
    cluster.start_stations();
    kill_process(Pid::from_child(&fleet.0), Signal::TERM).unwrap();
    fleet.wait_for_success();
    cluster.assert_all_verified(&cluster.read_history());
}

#[test]
fn recovery_that_awaits_its_successors_fails_no_other_step() {
    let cluster = Cluster::start(15, 2, &FAST_PARAMETERS);
    let cells = list_cells(&cluster);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let mut names = registry.list_stations().map(|it| &it.name);
    let relay = names.find(|it| !cells.concat().contains(it)).unwrap();
    let lost = Vec::from_iter(
        cells[0][..3]
            .iter()
            .chain([&cells[1][0], relay])
            .map(String::as_str),
    );
    lost.iter().for_each(|name| cluster.kill_station(name));
    // A station with a host name gets a bundle, which this test never starts. Its connections are closed at once.
    let sockets = [(); 4].map(|()| {
        (
            TcpListener::bind("localhost:0").unwrap(),
            UdpSocket::bind("127.0.0.1:0").unwrap(),
        )
    });
    let rows = sockets
        .iter()
        .enumerate()
        .map(|(number, (backhaul, radio))| {
            let [backhaul, radio] = [backhaul.local_addr(), radio.local_addr()].map(Result::unwrap);
            format!("spare-{number},localhost:{},{radio}\n", backhaul.port())
        });
    for (backhaul, _) in &sockets {
        let listener = backhaul.try_clone().unwrap();
        std::thread::spawn(move || listener.incoming().for_each(drop));
    }
    let table = format!("id,host,radio-address\n{}", String::from_iter(rows));
    std::fs::write(cluster.get_path("spares.csv"), table).unwrap();

    let options = "replace-region --spares-file spares.csv --reason Fire --archive none --timeout 1s --yes --lost";
    let output = cluster.run_command(&[Vec::from_iter(options.split(' ')), lost.clone()].concat());
    let [names, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let retired_names = names.lines().map(|line| line.split('\t').next().unwrap());
    assert_eq!(
        BTreeSet::from_iter(retired_names),
        BTreeSet::from_iter(lost),
        "{error}"
    );
    assert!(
        !output.status.success() && error.contains("1 steps are not complete"),
        "{error}"
    );
}

#[test]
fn successors_for_other_hosts_are_exported_and_started_while_the_command_waits() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let lost = Vec::from_iter(registry.list_stations().take(3));
    lost.iter().for_each(|it| cluster.kill_station(&it.name));
    // A host name makes each spare a bundle. Its ports stay reserved until it starts.
    let listeners = [(); 3].map(|()| [(); 2].map(|()| TcpListener::bind("0.0.0.0:0").unwrap()));
    let rows = lost.iter().zip(&listeners).map(|(it, listener)| {
        let [port, metrics_port] = listener
            .each_ref()
            .map(|it| it.local_addr().unwrap().port());
        let (name, radio) = (&it.name, it.radio_address);
        format!("new-{name},localhost:{port},{radio},127.0.0.1:{metrics_port}\n")
    });
    let table = format!(
        "id,host,radio-address,metrics-address\n{}",
        String::from_iter(rows)
    );
    std::fs::write(cluster.get_path("spares.csv"), table).unwrap();
    let options = "replace-region --spares-file spares.csv --reason Fire --archive none --timeout 3m --yes --lost";
    let names = lost.iter().map(|it| it.name.as_str());
    let mut command = cluster.spawn_command(&Vec::from_iter(options.split(' ').chain(names)));
    let _successors = Vec::from_iter(lost.iter().zip(listeners).map(|(it, listener)| {
        let name = format!("new-{}", it.name);
        wait_until("the bundle", || {
            cluster.open_deployment().open_station(&name).is_ok()
        });
        cluster.run_ok(&["export-station", "--id", &name, "--output", &name]);
        drop(listener);
        cluster.spawn_command(&["station", "--directory", &name])
    }));
    command.wait_for_success();
}

#[test]
fn silent_successor_of_the_same_reason_fails_the_command() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    let run_command = |reason: &str| {
        let line = "replace-region --center 44.7,-114.3 --radius-km 500 --yes --reason";
        cluster.run_command(&Vec::from_iter(line.split(' ').chain([reason])))
    };
    cluster.kill_station("station-0");
    assert!(run_command("Fire").status.success());
    cluster.kill_station("station-7");
    let output = run_command("Fire");
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && error.contains("[\"station-7\"] do not answer"),
        "{error}"
    );
    assert!(run_command("Second fire").status.success());
    assert!(list_cells(&cluster)[0].contains(&"station-8".to_owned()));
}

#[test]
fn proposed_swap_lowers_the_risk_and_keeps_every_relay() {
    let cluster = Cluster::create_empty();
    let write_table = |name: &str, locations: &[(&str, f64, f64)]| {
        let rows = locations
            .iter()
            .map(|(id, latitude, longitude)| format!("{id},basin,{latitude},{longitude}\n"));
        std::fs::write(
            cluster.get_path(name),
            format!("id,region,latitude,longitude\n{}", String::from_iter(rows)),
        )
        .unwrap();
    };
    let near = [
        ("a", 44.0, -115.0),
        ("b", 44.05, -115.0),
        ("c", 44.0, -114.95),
    ];
    let far = [
        ("d", 45.0, -115.0),
        ("e", 46.0, -115.0),
        ("f", 45.0, -113.0),
        ("g", 46.0, -113.0),
    ];
    write_table("members.csv", &[&near[..], &far].concat());
    write_table("relay.csv", &[("relay", 44.0, -113.0)]);
    let plan = cluster.run_ok(
        &[
            &["init", "--stations-file", "members.csv", "--sensors", "7"][..],
            &FAST_PARAMETERS,
        ]
        .concat(),
    );
    assert!(
        plan.contains("can stop 1 cells; 3.4 km suffice") && plan.contains("exposed sensors   3 "),
        "{plan}"
    );
    assert_eq!(
        cluster.run_ok(&["risk", "--list-sensors"]).lines().count(),
        3
    );
    cluster.start_stations();
    cluster.run_ok(&["add", "--stations-file", "relay.csv", "--relay-only"]);

    let proposal = cluster.run_ok(&["risk"]);
    let commands = Vec::from_iter(
        proposal
            .lines()
            .filter_map(|line| line.strip_prefix("pastnet ")),
    );
    assert_eq!(commands.len(), 2, "{proposal}");
    for command in commands {
        let words = shlex::split(&format!("{command} --yes")).unwrap();
        cluster.run_ok(&Vec::from_iter(words.iter().map(String::as_str)));
    }
    let report = cluster.run_ok(&["risk"]);
    assert!(
        !report.contains("can stop") && !report.contains("replace-station"),
        "{report}"
    );
    let sensors = common::parse_json_lines(cluster.run_ok(&["risk", "--list-sensors"]).as_bytes());
    assert!(
        sensors.len() == 3
            && sensors
                .iter()
                .all(|it| it["relays"].as_array().unwrap().len() == 3),
        "{sensors:?}"
    );
    cluster.assert_all_verified(&cluster.run_fleet("2s"));
}

#[test]
fn unsuitable_spare_is_refused() {
    let cluster = Cluster::start(7, 1, &[]);
    cluster.kill_station("station-0");
    let plan_with_spare = |row: &str| {
        let table = format!("id,latitude,longitude,reliability\n{row}\n");
        std::fs::write(cluster.get_path("spares.csv"), table).unwrap();
        let line =
            "replace-region --lost station-0 --spares-file spares.csv --reason Fire --dry-run";
        let output = cluster.run_command(&Vec::from_iter(line.split(' ')));
        (
            output.status.success(),
            String::from_utf8(output.stderr).unwrap(),
        )
    };
    for (row, is_valid, expected) in [
        ("spare,44.5,-114.9,0.99", true, "by the spare"),
        ("spare,44.5,114.9,0.99", false, "114.9"),
        ("spare,44.5,-114.9,0.1", false, "reliability below"),
        ("station-1,44.5,-114.9,0.99", false, "existing station"),
    ] {
        let (has_succeeded, text) = plan_with_spare(row);
        assert!(
            has_succeeded == is_valid && text.contains(expected),
            "{row}: {text}"
        );
    }
}
