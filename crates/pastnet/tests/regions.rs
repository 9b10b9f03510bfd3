//! The loss of many stations at once, on real processes.

mod common;

use common::Cluster;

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
    write_table(format!("twin,{}\n", stopped.site));
    let error = cluster.run_failing(&["add", "--sensors-file", "new.csv"]);
    assert!(error.contains("in cell 0, which has no quorum"), "{error}");
    write_table(format!(
        "{},{}\na,a\nb,b\nc,c\nd,{}\n",
        stopped.name, stopped.site, working.site
    ));
    cluster.run_ok(&["add", "--sensors-file", "new.csv"]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    assert_eq!(registry.find_sensor("twin"), None);
    for name in ["a", "b", "c", "d"] {
        assert_eq!(registry.find_sensor(name).unwrap().cell().0, 1);
    }
    write_table("a,weir\n".to_owned());
    cluster.run_ok(&["add", "--sensors-file", "new.csv", "--update", "--yes"]);
    cluster.run_ok(&["query", "--site", "weir"]);
}
