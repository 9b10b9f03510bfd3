//! Ids and sites that a cell without a quorum may have, and those that two cells already share.

mod common;

use std::fs;

use common::{Cluster, wait_until};
use pastnet_client::Client;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{ChangeBuilder, SensorSpec};
use pastnet_protocol::{CellId, SensorId};

const FAST_PARAMETERS: [&str; 4] = ["--sample-period", "200ms", "--testimony-interval", "500ms"];

fn split_words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn write_table(machine: &Cluster, row: &str) {
    fs::write(machine.get_path("table.csv"), format!("id,site\n{row}\n")).unwrap();
}

fn stop_quorum(cluster: &Cluster, cell: CellId) {
    let registry = cluster.open_deployment().load_registry().unwrap();
    for member in registry.get_members(cell).unwrap() {
        cluster.kill_station(&registry.get_station(member.station).unwrap().name);
    }
}

/// Defines `name` at `site` in `cell` without asking the other cell, as release 0.6.0 could.
fn define_sensor(machine: &Cluster, name: &str, site: &str, cell: u16) -> SensorId {
    let deployment = machine.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let spec = SensorSpec {
        name: name.to_owned(),
        site: site.to_owned(),
        ..SensorSpec::from(registry.list_sensors().next().unwrap().1)
    };
    let (coverage, key) = (deployment.load_coverage(), deployment.load_operator_key());
    let mut builder = ChangeBuilder::new(
        registry,
        coverage.unwrap(),
        key.unwrap(),
        get_wall_time_ms(),
    );
    builder.close_cells(&[CellId(1 - cell)]);
    let sensor = builder.add_sensors(&[spec]).unwrap()[0];
    let client = Client::open(&deployment).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime
        .block_on(client.write_records(builder.finish().records))
        .unwrap();
    wait_until("the cell has attested the sensor", || {
        runtime.block_on(client.try_refresh_cells([CellId(cell)]));
        client.get_registry().is_sensor_confirmed(sensor)
    });
    sensor
}

#[test]
fn no_id_or_site_is_new_while_a_cell_has_no_quorum() {
    let cluster = Cluster::start(14, 2, &FAST_PARAMETERS);
    let second = cluster.create_second_machine();
    let sensor = define_sensor(&cluster, "pump", "ranch", 0);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let other = &registry.list_cell_sensors(CellId(1)).next().unwrap().1.name;
    stop_quorum(&cluster, CellId(0));
    let addition = "add --sensors-file table.csv";
    for (row, line) in [
        ("pump,ranch", addition.to_owned()),
        ("second-pump,ranch", addition.to_owned()),
        (
            &format!("{other},ranch"),
            format!("{addition} --update --yes"),
        ),
        ("", format!("replace-sensor --id {other} --new-id pump")),
    ] {
        write_table(&second, row);
        let error = second.run_failing(&split_words(&line));
        assert!(error.contains("cell 0"), "{line}: {error}");
    }
    write_table(&second, "pump,ranch");
    second.run_ok(&split_words(&format!("{addition} --offline")));
    second.run_failing(&["publish"]);
    second.queue_signed_sensors(&[("pump", "ranch")], get_wall_time_ms());
    second.run_failing(&["publish"]);
    cluster.start_stations();
    // The first run reports that the signed sensor has become a queued row.
    second.run_command(&["publish"]);
    second.run_ok(&["publish"]);
    let registry = second.open_deployment().load_registry().unwrap();
    assert_eq!(registry.list_named_sensors("pump"), [sensor]);
    assert_eq!(registry.list_site_sensors("ranch"), [sensor]);
}

#[test]
fn declaration_and_retirement_reach_an_id_in_both_cells() {
    let cluster = Cluster::start(14, 2, &FAST_PARAMETERS);
    let second = cluster.create_second_machine();
    let sensors = [
        define_sensor(&cluster, "pump", "ranch", 0),
        define_sensor(&second, "pump", "farm", 1),
    ];
    second.run_ok(&split_words(
        "declare --sensor pump --at now --reason test --yes",
    ));
    cluster.run_ok(&split_words("retire --sensor pump --reason test --yes"));
    cluster.run_ok(&["log"]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    for sensor in sensors {
        assert!(registry.get_compromise_time_ms(sensor).is_some());
        assert!(registry.is_sensor_retired(sensor));
    }
}

#[test]
fn site_in_two_cells_is_read_whole_and_repaired() {
    let cluster = Cluster::start(14, 2, &FAST_PARAMETERS);
    let second = cluster.create_second_machine();
    define_sensor(&cluster, "pump-a", "ranch", 0);
    define_sensor(&second, "pump-b", "ranch", 1);
    let outdated = second.create_second_machine();
    second.run_ok(&split_words("query --site ranch"));
    let registry = second.open_deployment().load_registry().unwrap();
    assert_eq!(registry.list_site_sensors("ranch").len(), 2);

    cluster.run_ok(&["publish"]);
    stop_quorum(&cluster, CellId(0));
    for line in [
        "query --site ranch",
        "exhibit --site ranch --output exhibit",
        "declare --sensor pump-b --at now --reason test --yes",
    ] {
        let error = outdated.run_failing(&split_words(line));
        assert!(error.contains("cell 0"), "{line}: {error}");
    }
}
