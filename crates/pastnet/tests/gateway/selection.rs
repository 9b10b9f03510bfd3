//! What a selection includes, and which cells must attest it.

use serde_json::json;

use crate::common::{Cluster, wait_until};
use crate::{fetch_ok, list_members, send_request, start_cluster_with};

#[test]
fn named_sensor_that_a_filter_excludes_needs_the_quorum_of_its_cell() {
    let cluster = Cluster::create_empty();
    let sensors = "id,variables,units\na,stage,m\nb,temperature,degC\n";
    std::fs::write(cluster.get_path("sensors.csv"), sensors).unwrap();
    cluster.run_ok(&["init", "--stations", "14", "--sensors-file", "sensors.csv"]);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let [first_cell, cell] = ["a", "b"].map(|name| registry.find_sensor(name).unwrap().cell());
    assert_ne!(first_cell, cell);
    // A first proof that completes after the kill would give a 200 after a 503.
    let wait_for_cells_without_quorum = |expected| {
        wait_until("the gateway has the expected proofs", || {
            let response = send_request(&cluster, "/api/v1/changes");
            response.status == 200 && response.parse_json()["cells_without_quorum"] == expected
        });
    };
    wait_for_cells_without_quorum(json!([]));
    for member in &registry.get_members(cell).unwrap()[..3] {
        cluster.kill_station(&registry.get_station(member.station).unwrap().name);
    }
    wait_for_cells_without_quorum(json!([cell.0.to_string()]));
    let get_status = |query| send_request(&cluster, &format!("/api/v1/readings?{query}")).status;
    wait_until("only the first cell has a quorum", || {
        [get_status("sensor=a"), get_status("sensor=b")] == [200, 503]
    });
    assert_eq!(get_status("sensor=a&sensor=b&variable=stage"), 503);
    let observations = "/sta/v1.1/Observations?$filter=Datastream/ObservedProperty/name eq 'stage'";
    assert_eq!(send_request(&cluster, observations).status, 503);
    for query in ["variable=stage", "sensor=a&sensor=b&variable=stage"] {
        let changes = fetch_ok(&cluster, &format!("/api/v1/changes?{query}")).parse_json();
        assert_eq!(changes["cells_without_quorum"], json!([cell.0.to_string()]));
    }
}

#[test]
fn totals_apply_every_condition_to_whole_sites() {
    let cluster = start_cluster_with(
        "id,site,variables,units,owner,parallel meter\na,weir,flow,l/s,ranch,\nb,pump,flow,l/s,city,yes\nc,pump,flow,l/s,mill,yes\n",
    );
    let target = "/api/v1/totals?site=weir&site=pump&variable=flow&format=jsonl&attribute=owner";
    let rows = fetch_ok(&cluster, &format!("{target}:ranch")).parse_rows();
    assert_eq!(list_members(&rows, "/site"), ["weir"]);
    let response = send_request(&cluster, &format!("{target}:city"));
    assert_eq!(response.status, 400, "{}", response.body);
}
