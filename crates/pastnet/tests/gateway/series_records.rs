//! Ratings, shifts, annotations and counters in the gateway's interfaces.

use std::fs;

use serde_json::json;

use super::common::wait_for;
use super::feed::FeedCopy;
use super::replica::{compare_rows, query_all_rows};
use super::*;

const RATING: &str = "rating add --site weir --variable stage --from 2020-01-01T00:00:00Z --file rating.csv --unit cfs";

fn run_words(cluster: &Cluster, command: &str) -> String {
    cluster.run_ok(&Vec::from_iter(command.split(' ')))
}

/// Signs the record of `command`, and returns its id.
fn sign_record(cluster: &Cluster, command: &str) -> String {
    let output = run_words(cluster, &format!("{command} --reason survey --yes"));
    output.lines().last().unwrap().to_owned()
}

fn start_replayed_cluster() -> Cluster {
    let cluster = Cluster::create_empty();
    for (name, text) in [
        (
            "sensors.csv",
            "id,site,variables,units,sample period\na,weir,stage,ft,200ms\nb,pump,volume,m3,200ms",
        ),
        ("rating.csv", "stage,discharge\n0,0\n4,40\n"),
    ] {
        fs::write(cluster.get_path(name), text).unwrap();
    }
    for command in [
        "init --stations 7 --sensors-file sensors.csv --testimony-interval 500ms --seal-interval 2s",
        "up --timeout 120s",
    ] {
        run_words(&cluster, command);
    }
    // The readings of one replay can share a timestamp.
    for line in ["1.0,100", "2.0,130", "3.0,5", "9.0,12"] {
        fs::write(cluster.get_path("values.csv"), format!("a,b\n{line}\n")).unwrap();
        for sensor in ["a", "b"] {
            run_words(
                &cluster,
                &format!("replay values.csv --sensor {sensor} --column {sensor} --yes"),
            );
        }
    }
    wait_until_verified(&cluster);
    cluster
}

/// Returns the timestamps of the four readings of `sensor`.
fn query_timestamps(cluster: &Cluster, sensor: &str) -> [String; 4] {
    let (rows, _) = cluster.query_rows(&["--sensor", sensor]);
    serde_json::from_value(list_members(&rows, "/timestamp").into()).unwrap()
}

/// Returns, for each element of `values`, the array of the members in `names`, which spaces separate.
fn select_members(values: &Value, names: &str) -> Value {
    let select = |value: &Value| {
        Value::from_iter(
            names
                .split(' ')
                .map(|name| value.get(name).unwrap().clone()),
        )
    };
    values.as_array().unwrap().iter().map(select).collect()
}

#[test]
fn every_endpoint_has_the_derived_variable_and_the_annotations() {
    let cluster = start_replayed_cluster();
    let [_, second, third, fourth] = query_timestamps(&cluster, "a");
    let rating = sign_record(&cluster, RATING);
    for options in [
        format!("stage --from {second} --to {third} --offset 0.5"),
        format!("discharge --from {third} --to {fourth} --exclude"),
        format!("stage --from {third} --to {fourth} --flag ice"),
    ] {
        sign_record(
            &cluster,
            &format!("annotate --site weir --variable {options}"),
        );
    }
    wait_for_new_proofs(&cluster);
    let fetch_json = |target: &str| fetch_ok(&cluster, target).parse_json();
    let fetch_rows = |target: &str| {
        Value::from(fetch_ok(&cluster, &format!("/api/v1/{target}&format=jsonl")).parse_rows())
    };
    let columns = "value qualifier corrected_value rating";
    let expected = json!([
        [10, null, 10, rating],
        [20, "offset", 25, rating],
        [30, "excluded;ice", null, rating],
        [null, "outside_rating", null, rating],
    ]);
    assert_eq!(
        select_members(&fetch_rows("readings?variable=discharge"), columns),
        expected
    );
    assert_eq!(
        select_members(&fetch_rows("latest?variable=discharge"), columns),
        json!([expected[3]])
    );
    assert_eq!(
        select_members(
            &fetch_rows("summaries?site=weir&interval=36500d"),
            "variable count min max missing_count excluded_count offset_count rating"
        ),
        json!([
            ["stage", 4, 1.0, 9.0, 0, 0, 1, null],
            ["discharge", 2, 10, 25, 1, 1, 1, rating]
        ])
    );

    let plot = fetch_json("/api/v1/plot?sensor=a&variable=discharge");
    assert_eq!(plot["ratings"], json!([rating]));
    let records = select_members(&plot["records"], "kind value variable reason signed_by");
    for expected in [
        json!(["offset", "0.5", "stage", "survey", "operator"]),
        json!(["exclude", null, "discharge", "survey", "operator"]),
    ] {
        assert!(records.as_array().unwrap().contains(&expected), "{records}");
    }
    let earlier = fetch_json(&format!("/api/v1/plot?sensor=a&variable=stage&to={third}"));
    assert_eq!(
        select_members(&earlier["records"], "kind"),
        json!([["offset"]])
    );
    assert_eq!(
        plot["qualifier_counts"],
        json!({"offset": 1, "excluded;ice": 1, "outside_rating": 1})
    );
    let evidence = fetch_json(&format!(
        "/api/v1/evidence?sensor=a&index={}&timestamp={second}",
        plot["points"][1]["index"]
    ));
    assert_eq!(
        select_members(&evidence["items"][0]["values"], columns),
        json!([
            ["2.0", "offset", "2.5", null],
            ["20", "offset", "25", rating]
        ])
    );
    let sites = fetch_json("/api/v1/sites?variable=discharge");
    assert_eq!(select_members(&sites["items"], "id"), json!([["weir"]]));
    assert_eq!(
        select_members(
            &sites["items"][0]["spans"],
            "variable unit derived_from ratings"
        ),
        json!([
            ["stage", "ft", null, []],
            ["discharge", "cfs", "stage", [rating]]
        ])
    );
    assert_eq!(
        fetch_ok(&cluster, "/api/v1/sites?site=weir&format=csv").body,
        format!(
            "id,latitude,longitude,sensors,variables,derived_variables,ratings\nweir,,,a,discharge;stage,discharge,{rating}\n"
        )
    );

    let datastream = "/sta/v1.1/Datastreams('a:derived-discharge')";
    assert_eq!(
        fetch_json(datastream)["properties"],
        json!({"derived_from": "stage", "rating": rating})
    );
    let flagged = fetch_json(&format!(
        "{datastream}/Observations?$filter=substringof('ice', resultQuality/qualifier)"
    ));
    assert_eq!(
        select_members(&flagged["value"], "result resultQuality"),
        json!([[30, {"qualifier": "excluded;ice", "corrected_value": null, "rating": rating}]])
    );
    assert_eq!(
        fetch_json(flagged["value"][0]["@iot.selfLink"].as_str().unwrap()),
        flagged["value"][0]
    );

    // Between two pages, a rating in another unit ends the datastream, and another variable appears.
    let page = fetch_json(
        "/sta/v1.1/Observations?$filter=Datastream/ObservedProperty/name eq 'discharge'&$top=1",
    );
    sign_record(
        &cluster,
        &RATING
            .replace("2020-01-01T00:00:00Z", &third)
            .replace("cfs", "l/s"),
    );
    sign_record(&cluster, &format!("{RATING} --derived-variable Q:1@'x/%"));
    wait_for_new_proofs(&cluster);
    let next_link = page["@iot.nextLink"]
        .as_str()
        .unwrap()
        .replace("top=1", "top=9");
    assert_eq!(
        select_members(&fetch_json(&next_link)["value"], "result"),
        json!([[20], [30], [null]])
    );
    let datastreams = fetch_json("/sta/v1.1/Sensors('a')/Datastreams?$count=true");
    assert_eq!(datastreams["@iot.count"], 4);
    for datastream in datastreams["value"].as_array().unwrap() {
        assert_eq!(
            fetch_json(datastream["@iot.selfLink"].as_str().unwrap()),
            *datastream
        );
    }
}

#[test]
fn totals_and_exhibits_of_a_rating_and_a_counter_equal_the_command() {
    let cluster = start_replayed_cluster();
    let [from, _, third, to] = query_timestamps(&cluster, "b");
    let [stage_from, .., stage_to] = query_timestamps(&cluster, "a");
    sign_record(&cluster, RATING);
    sign_record(
        &cluster,
        &format!(
            "annotate --site pump --variable volume --from {third} --meter-change --last 131 --first 2"
        ),
    );
    wait_for_new_proofs(&cluster);
    for (site, variable, kind, from, to) in [
        ("weir", "discharge", "rate", stage_from, stage_to),
        ("pump", "volume", "counter", from, to),
    ] {
        let expected = run_words(
            &cluster,
            &format!(
                "total --site {site} --variable {variable} --kind {kind} --from {from} --to {to}"
            ),
        );
        let total: f64 = expected
            .lines()
            .nth(1)
            .unwrap()
            .split(',')
            .nth(4)
            .unwrap()
            .parse()
            .unwrap();
        // The old register counts from 100 to 131, and the new one from 2 to 12.
        assert!(
            if kind == "counter" {
                total == 41.0
            } else {
                total > 0.0
            },
            "{expected}"
        );
        let parameters = format!("site={site}&kind={kind}&from={from}&to={to}");
        assert_eq!(
            fetch_ok(
                &cluster,
                &format!("/api/v1/totals?{parameters}&variable={variable}")
            )
            .body,
            expected
        );
        let exhibit = fetch_ok(
            &cluster,
            &format!("/api/v1/exhibit?{parameters}&total={variable}"),
        );
        fs::write(cluster.get_path("exhibit.zip"), &exhibit.body_bytes).unwrap();
        let root = &cluster.get_status()["root_fingerprint"];
        cluster.run_ok(&["verify", "exhibit.zip", "--root", root.as_str().unwrap()]);
        let mut archive = zip::ZipArchive::new(std::io::Cursor::new(exhibit.body_bytes)).unwrap();
        assert_eq!(
            std::io::read_to_string(archive.by_name("exhibit/totals.csv").unwrap()).unwrap(),
            expected
        );
    }
    let response = send_request(
        &cluster,
        "/api/v1/totals?site=pump&variable=volume&kind=sum",
    );
    assert!(
        response.status == 400 && response.body.contains("counter"),
        "{}",
        response.body
    );
}

#[test]
fn a_remote_gateway_resends_rows_for_each_record_and_keeps_records_across_a_crash() {
    let cluster = start_replayed_cluster();
    // This gateway can learn of later records only from the stations.
    fs::create_dir(cluster.get_path("remote")).unwrap();
    let mut copy_command = std::process::Command::new("cp");
    copy_command.current_dir(cluster.get_path("deployment"));
    copy_command.args([
        "-a",
        "deployment.toml",
        "registry",
        "reader.key",
        "../remote",
    ]);
    assert!(copy_command.status().unwrap().success());
    let address = allocate_gateway_address(&cluster.get_path("deployment")).unwrap();
    let start_gateway = || {
        let process = cluster.spawn_command(&[
            "gateway",
            "--deployment",
            "remote",
            "--listen",
            &address.to_string(),
        ]);
        wait_until("the gateway listens", || {
            TcpStream::connect(address).is_ok()
        });
        process
    };
    let mut copies = ["", "variable=discharge"].map(FeedCopy::new);
    // Returns the number of derived rows.
    let mut assert_copies = || {
        wait_for_new_proofs_at(address);
        let mut expected = query_all_rows(&cluster, &[]).unwrap();
        expected.sort_by_key(Value::to_string);
        for copy in &mut copies {
            let mut actual = wait_for("a complete copy", || copy.update_from(address));
            actual.sort_by_key(Value::to_string);
            compare_rows("changes", &actual, &expected).unwrap();
            expected.retain(|row| row["variable"] == "discharge");
        }
        expected.len()
    };
    let gateway = start_gateway();
    let mut unaffected = FeedCopy::new("sensor=b");
    wait_for("a complete copy", || unaffected.update_from(address));
    let received_row_count = unaffected.received_row_count;
    let rating = sign_record(&cluster, RATING);
    assert_eq!(assert_copies(), 4);
    let range =
        "--site weir --variable stage --from 2020-01-01T00:00:00Z --to 2099-01-01T00:00:00Z";
    for command in ["rating shift --shift 0.5", "annotate --exclude"] {
        let id = sign_record(&cluster, &format!("{command} {range}"));
        assert_copies();
        sign_record(&cluster, &format!("withdraw {id}"));
        assert_copies();
    }
    wait_for("a complete copy", || unaffected.update_from(address));
    assert_eq!(unaffected.received_row_count, received_row_count);

    drop(gateway);
    sign_record(&cluster, &format!("withdraw {rating}"));
    let gateway = start_gateway();
    assert_eq!(assert_copies(), 0);
    let rating = sign_record(&cluster, RATING);
    assert_eq!(assert_copies(), 4);

    drop(gateway);
    cluster.run_ok(&["down"]);
    let _gateway = start_gateway();
    let response = send_request_to(address, "/api/v1/readings?variable=discharge&format=jsonl");
    assert_eq!(response.status, 503);
    assert_eq!(
        select_members(&response.parse_rows().into(), "verdict rating"),
        Value::from(vec![json!(["pending", rating]); 4])
    );
}

#[test]
fn latest_has_a_renamed_variable_and_one_whose_rating_has_ended() {
    let cluster = start_replayed_cluster();
    let [_, _, third, _] = query_timestamps(&cluster, "a");
    sign_record(&cluster, &format!("{RATING} --to {third}"));
    fs::write(
        cluster.get_path("amended.csv"),
        "id,variables\nb,register\n",
    )
    .unwrap();
    run_words(&cluster, "add --sensors-file amended.csv --update --yes");
    wait_until("a new reading has the new name", || {
        run_words(&cluster, "replay values.csv --sensor b --column a --yes");
        let (rows, _) = cluster.query_rows(&["--sensor", "b"]);
        rows.last().unwrap()["variable"] == "register"
    });
    wait_until_verified(&cluster);
    let (rows, _) = cluster.query_rows(&["--sensor", "a", "--sensor", "b"]);
    let expected = ["discharge", "stage", "volume", "register"].map(|name| {
        rows.iter()
            .rfind(|row| row["variable"] == name)
            .unwrap()
            .clone()
    });
    let latest = fetch_ok(&cluster, "/api/v1/latest?sensor=a&sensor=b&format=jsonl");
    assert_eq!(latest.parse_rows(), expected);
}
