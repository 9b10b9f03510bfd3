//! What a selection includes, and which cells must attest it.

use pastnet_deployment::time::get_wall_time_ms;
use serde_json::json;

use crate::common::{Cluster, wait_until};
use crate::feed::FeedCopy;
use crate::scopes::run_line;
use crate::{fetch_ok, list_members, send_request, start_cluster_with, wait_until_verified};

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

#[test]
fn conditions_and_datastreams_keep_their_rows_after_a_move_and_a_sale() {
    const HEADER: &str = "id,site,variables,units,Owner,latitude,longitude";
    let cluster = start_cluster_with(&format!(
        "{HEADER}\nmoved,weir,flow,l/s,North,44,-114\nsold,canal,flow,l/s,North,44,-114\n"
    ));
    let to = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second()).unwrap();
    let fetch_rows =
        |target: &str| fetch_ok(&cluster, &format!("/api/v1/{target}&format=jsonl")).parse_rows();
    let list_values = |target: &str, pointer| {
        let mut values = list_members(&fetch_rows(target), pointer);
        values.dedup();
        values
    };
    let fetch_observations = |id: &str| {
        let target = format!("/sta/v1.1/Datastreams('{id}')/Observations?$top=1000");
        fetch_ok(&cluster, &target).parse_json()["value"].take()
    };
    let north = ["attribute=owner:North", "bbox=-115,43,-113,45"];
    let south = ["attribute=owner:South", "bbox=-113,41,-111,43"];
    let totals = format!("totals?variable=flow&to={to}");
    let fetch_results = |condition: &str| {
        ["readings?", "latest?", "summaries?group=site", &totals]
            .map(|target| fetch_rows(&format!("{target}&{condition}")))
    };
    let (expected, observations) = (fetch_results(north[0]), fetch_observations("moved:0"));
    assert!(expected.iter().all(|rows| rows.len() >= 2));
    let mut copies = [north[0], south[0]].map(FeedCopy::new);
    copies[0].assert_rows(&cluster, &expected[0]);
    copies[1].assert_rows(&cluster, &[]);

    let table = format!(
        "{HEADER}\nmoved,ranch,flow,l/s,South,42,-112\nsold,canal,flow,l/s,South,42,-112\n"
    );
    std::fs::write(cluster.get_path("sensors.csv"), table).unwrap();
    run_line(&cluster, "add --sensors-file sensors.csv --update --yes");
    let registry = cluster.open_deployment().load_registry().unwrap();
    let versions = registry.list_sensor_versions(registry.find_sensor("moved").unwrap());
    let (moved_ms, _) = versions.last().unwrap();
    wait_until("the move applies", || get_wall_time_ms() > moved_ms);
    cluster.run_fleet("2s");
    wait_until_verified(&cluster);

    let mut later_rows = fetch_rows("readings?variable=flow");
    later_rows.retain(|row| !expected[0].contains(row));
    assert!(!later_rows.is_empty());
    for (north, south) in north.into_iter().zip(south) {
        assert_eq!(fetch_results(north), expected, "{north}");
        assert_eq!(fetch_rows(&format!("readings?{south}")), later_rows);
        assert_eq!(
            list_values(&format!("summaries?{south}"), "/site"),
            ["ranch", "canal"]
        );
        let get_status =
            |target: String| send_request(&cluster, &format!("/api/v1/{target}")).status;
        assert_eq!(get_status(format!("{totals}&{south}")), 404);
        // Half of the range of `canal` is not selected.
        assert_eq!(get_status(format!("totals?variable=flow&{north}")), 400);
        assert_eq!(get_status(format!("exhibit?sensor=sold&{north}")), 400);
        let list_ids = |target: String| {
            let page = fetch_ok(&cluster, &format!("/api/v1/{target}")).parse_json();
            list_members(page["items"].as_array().unwrap(), "/id")
        };
        assert_eq!(list_ids(format!("sites?{north}")), ["weir"]);
        assert_eq!(list_ids(format!("sites?{south}")), ["canal", "ranch"]);
        assert!(list_ids(format!("sensors?{north}")).is_empty());
    }
    copies[0].assert_rows(&cluster, &expected[0]);
    copies[1].assert_rows(&cluster, &later_rows);

    for (target, status) in [
        ("Datastreams('moved:0')/Observations", 409),
        ("Things('ranch')/Datastreams('moved:0')", 409),
        ("Observations?$filter=Datastream/id eq 'moved:0'", 409),
        ("Datastreams('sold:0')/Observations", 200),
    ] {
        let response = send_request(&cluster, &format!("/sta/v1.1/{target}"));
        assert_eq!(response.status, status, "{target}");
    }
    let fetch_id = |site: &str| {
        let page =
            fetch_ok(&cluster, &format!("/sta/v1.1/Things('{site}')/Datastreams")).parse_json();
        page["value"][0]["@iot.id"].as_str().unwrap().to_owned()
    };
    assert_eq!(fetch_observations(&fetch_id("weir")), observations);
    assert_eq!(
        fetch_observations(&format!("moved:0@{moved_ms}")),
        observations
    );
    let later = fetch_observations(&fetch_id("ranch"));
    assert_eq!(later[0]["phenomenonTime"], later_rows[0]["timestamp"]);
}
