//! The gateway's interfaces against real stations. `.ci/gateway` tests it with third-party clients.

mod common;

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;

use common::{Cluster, parse_json_lines, wait_for, wait_until};
use serde_json::{Value, json};

/// Names that need escaping in a URL, an OData literal and a CSV field.
const SENSORS: &str = "id,site,latitude,longitude,variables,units
a,O'Neil/1 (east),40.5,-74.5,stage;temperature,m;degC
b,007,41.5,-75.5,stage,m
";
const OBSERVATIONS: &str = "/sta/v1.1/Datastreams('a:0')/Observations";
/// Just over the 2 s for which the declaration log and the health may be reused. Verdicts never are.
const REGISTRY_CACHE_EXPIRY: std::time::Duration = std::time::Duration::from_millis(2100);

struct Response {
    status: u16,
    headers: String,
    body: String,
}

impl Response {
    fn parse_json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap_or_else(|error| panic!("{error}: {}", self.body))
    }

    fn parse_rows(&self) -> Vec<Value> {
        parse_json_lines(self.body.as_bytes())
    }
}

fn start_cluster() -> Cluster {
    let cluster = Cluster::create_empty();
    std::fs::write(cluster.get_path("sensors.csv"), SENSORS).unwrap();
    let timing = [
        "--sample-period",
        "200ms",
        "--testimony-interval",
        "500ms",
        "--seal-interval",
        "2s",
    ];
    cluster.run_ok(
        &[
            &["init", "--stations", "7", "--sensors-file", "sensors.csv"],
            &timing[..],
        ]
        .concat(),
    );
    cluster.run_ok(&["up", "--timeout", "120s"]);
    cluster.run_fleet("4s");
    wait_until_verified(&cluster);
    cluster
}

fn wait_until_verified(cluster: &Cluster) {
    wait_until("every reading is verified", || {
        let (rows, is_complete) = cluster.query_rows(&["--all"]);
        is_complete && rows.iter().all(|row| row["verdict"] == "verified")
    });
}

/// Sends a GET request for `target`, which is a path or one of the gateway's own URLs.
fn send_request(cluster: &Cluster, target: &str) -> Response {
    let address = cluster.open_deployment().get_gateway_address();
    let path = target
        .trim_start_matches(&format!("http://{address}"))
        .replace(' ', "%20");
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    let text = String::from_utf8_lossy(&bytes);
    let (headers, body) = text.split_once("\r\n\r\n").unwrap();
    Response {
        status: headers.split(' ').nth(1).unwrap().parse().unwrap(),
        headers: headers.into(),
        body: body.into(),
    }
}

#[track_caller]
fn fetch_ok(cluster: &Cluster, target: &str) -> Response {
    let response = send_request(cluster, target);
    assert_eq!(response.status, 200, "{target}: {}", response.body);
    response
}

/// Returns the entities of all pages of a SensorThings collection.
fn fetch_entities(cluster: &Cluster, target: &str) -> Vec<Value> {
    let page = fetch_ok(cluster, target).parse_json();
    let later = page["@iot.nextLink"]
        .as_str()
        .map(|link| fetch_entities(cluster, link));
    [
        page["value"].as_array().unwrap().clone(),
        later.unwrap_or_default(),
    ]
    .concat()
}

fn list_members(values: &[Value], pointer: &str) -> Vec<Value> {
    values
        .iter()
        .map(|value| value.pointer(pointer).unwrap().clone())
        .collect()
}

fn query_stage_rows(cluster: &Cluster) -> Vec<Value> {
    let (rows, is_complete) = cluster.query_rows(&["--sensor", "a"]);
    assert!(is_complete);
    rows.into_iter()
        .filter(|row| row["variable"] == "stage")
        .collect()
}

fn declare_sensor(cluster: &Cluster, row: &Value) {
    let time = row["timestamp"].as_str().unwrap();
    cluster.run_ok(&[
        "declare",
        "--sensor",
        "a",
        "--at",
        time,
        "--reason",
        "enclosure opened",
        "--yes",
    ]);
}

/// Returns the verdicts of sensor `a`'s stage readings as each interface reports them, with the status.
fn collect_verdict_counts(cluster: &Cluster) -> Vec<(&'static str, u16, BTreeMap<String, u64>)> {
    let count_names = |names: Vec<Value>| {
        let mut counts = BTreeMap::new();
        names
            .iter()
            .for_each(|name| *counts.entry(name.as_str().unwrap().to_owned()).or_default() += 1);
        counts
    };
    let read_counts = |get_count: &dyn Fn(&str) -> u64| {
        let counts =
            pastnet_evidence::Verdict::NAMES.map(|name| (name.to_owned(), get_count(name)));
        counts.into_iter().filter(|(_, count)| *count > 0).collect()
    };
    let targets = [
        "/api/v1/readings?sensor=a&variable=stage&format=jsonl",
        "/api/v1/readings?sensor=a&variable=stage&format=jsonl&limit=1000",
        "/api/v1/summaries?sensor=a&variable=stage&format=jsonl",
        "/api/v1/plot?sensor=a",
        OBSERVATIONS,
    ];
    let [streamed, paged, summaries, plot, observations] = std::thread::scope(|scope| {
        targets
            .map(|target| scope.spawn(move || send_request(cluster, target)))
            .map(|thread| thread.join().unwrap())
    });
    let sum_intervals = |name: &str| {
        summaries
            .parse_rows()
            .iter()
            .map(|row| row[format!("{name}_count")].as_u64().unwrap())
            .sum()
    };
    let observation_verdicts = list_members(
        observations.parse_json()["value"].as_array().unwrap(),
        "/parameters/verdict",
    );
    vec![
        (
            "streamed",
            streamed.status,
            count_names(list_members(&streamed.parse_rows(), "/verdict")),
        ),
        (
            "paged",
            paged.status,
            count_names(list_members(&paged.parse_rows(), "/verdict")),
        ),
        ("summaries", summaries.status, read_counts(&sum_intervals)),
        (
            "plot",
            plot.status,
            read_counts(&|name| plot.parse_json()["verdict_counts"][name].as_u64().unwrap()),
        ),
        (
            "observations",
            observations.status,
            count_names(observation_verdicts),
        ),
    ]
}

#[track_caller]
fn assert_verdict_counts(cluster: &Cluster, expected_status: u16, expected: &[(&str, usize)]) {
    let expected: BTreeMap<String, u64> = expected
        .iter()
        .map(|(name, count)| ((*name).into(), *count as u64))
        .collect();
    for (interface, status, counts) in collect_verdict_counts(cluster) {
        assert_eq!(
            (status, &counts),
            (expected_status, &expected),
            "{interface}"
        );
    }
}

#[test]
fn every_interface_shows_a_declaration_and_is_pending_without_a_quorum() {
    let cluster = start_cluster();
    let rows = query_stage_rows(&cluster);
    let evidence = format!(
        "/api/v1/evidence?sensor=a&index={}&timestamp={}",
        rows[5]["index"],
        rows[5]["timestamp"].as_str().unwrap()
    );
    assert_verdict_counts(&cluster, 200, &[("verified", rows.len())]);
    assert!(
        fetch_ok(&cluster, &evidence).parse_json()["items"][0]["vouches"]
            .as_array()
            .unwrap()
            .len()
            >= 5
    );
    assert_eq!(
        fetch_ok(&cluster, "/api/v1/declarations").parse_json()["items"],
        json!([])
    );

    declare_sensor(&cluster, &rows[5]);
    let verified_count = query_stage_rows(&cluster)
        .iter()
        .filter(|row| row["verdict"] == "verified")
        .count();
    let expected = [
        ("verified", verified_count),
        ("tainted", rows.len() - verified_count),
    ];
    assert_verdict_counts(
        &cluster,
        200,
        &expected
            .into_iter()
            .filter(|(_, count)| *count > 0)
            .collect::<Vec<_>>(),
    );
    assert_eq!(
        fetch_ok(&cluster, &evidence).parse_json()["items"][0]["reason"],
        "after_compromise"
    );
    std::thread::sleep(REGISTRY_CACHE_EXPIRY);
    assert_eq!(
        fetch_ok(&cluster, "/api/v1/declarations").parse_json()["items"][0]["sensors"],
        json!(["a"])
    );
    assert!(fetch_ok(&cluster, "/api/v1/map").body.contains("declared"));

    ["station-0", "station-1", "station-2"]
        .into_iter()
        .for_each(|station| cluster.kill_station(station));
    assert_verdict_counts(&cluster, 503, &[("pending", rows.len())]);
    std::thread::sleep(REGISTRY_CACHE_EXPIRY);
    let day = &rows[0]["timestamp"].as_str().unwrap()[..10];
    let export = format!("/api/v1/export?day={day}&cell=0");
    let filtered = format!("{OBSERVATIONS}?$filter=parameters/verdict eq 'verified'");
    let targets = [
        "/api/v1/readings?sensor=a&verdict=verified",
        "/api/v1/changes?sensor=a",
        "/api/v1/exhibit?sensor=a",
        "/api/v1/declarations",
    ];
    std::thread::scope(|scope| {
        for target in targets
            .into_iter()
            .chain([evidence.as_str(), &export, &filtered])
        {
            let cluster = &cluster;
            scope.spawn(move || {
                let response = send_request(cluster, target);
                assert_eq!(response.status, 503, "{target}: {}", response.body);
                assert!(
                    !response.body.contains("verified"),
                    "{target}: {}",
                    response.body
                );
            });
        }
    });
    assert_eq!(
        fetch_ok(&cluster, "/api/v1/health").parse_json()["state"],
        "unavailable"
    );
}

#[test]
fn pages_and_the_change_feed_stay_consistent_while_readings_and_declarations_arrive() {
    let cluster = start_cluster();
    assert_eq!(
        fetch_ok(&cluster, "/api/v1/readings?variable=stage&sensor=b").body,
        cluster.run_ok(&["query", "--sensor", "b"])
    );
    let (mut copy, mut cursor, mut declaration_count) = (BTreeMap::new(), String::new(), 0);
    let mut poll_feed = || {
        let changes = fetch_ok(
            &cluster,
            &format!("/api/v1/changes?sensor=a&cursor={cursor}"),
        )
        .parse_json();
        cursor = changes["cursor"].as_str().unwrap().into();
        declaration_count += changes["declarations"].as_array().unwrap().len();
        let rows = changes["rows"].as_array().unwrap();
        copy.extend(
            rows.iter()
                .filter(|row| row["variable"] == "stage")
                .map(|row| (row["index"].as_u64(), row.clone())),
        );
        (
            rows.len(),
            copy.values().cloned().collect::<Vec<_>>(),
            declaration_count,
        )
    };
    // A later testimony can lower `received_at`, which the feed does not report.
    let list_verdicts = |rows: &[Value]| {
        [
            list_members(rows, "/timestamp"),
            list_members(rows, "/value"),
            list_members(rows, "/verdict"),
        ]
    };
    let first_rows = query_stage_rows(&cluster);
    assert_eq!(list_verdicts(&poll_feed().1), list_verdicts(&first_rows));
    let mut page = fetch_ok(
        &cluster,
        "/api/v1/readings?variable=stage&format=jsonl&limit=7",
    );

    let mut fleet = cluster.spawn_fleet("3s");
    while fleet.is_running() {
        poll_feed();
    }
    fleet.wait_for_success();
    wait_until_verified(&cluster);
    assert_eq!(
        list_verdicts(&poll_feed().1),
        list_verdicts(&query_stage_rows(&cluster))
    );
    wait_until("a poll has no rows", || poll_feed().0 == 0);
    declare_sensor(&cluster, &first_rows[3]);
    let (_, copied_rows, declaration_count) = poll_feed();
    assert_eq!(
        (list_verdicts(&copied_rows), declaration_count),
        (list_verdicts(&query_stage_rows(&cluster)), 1)
    );

    let mut paged_rows = page.parse_rows();
    while let Some((_, link)) = page.headers.split_once("link: <") {
        page = fetch_ok(&cluster, link.split_once('>').unwrap().0);
        paged_rows.extend(page.parse_rows());
    }
    let all_rows = fetch_ok(&cluster, "/api/v1/readings?variable=stage&format=jsonl").parse_rows();
    assert!(all_rows.len() > 2 * first_rows.len());
    for member in ["/sensor", "/index"] {
        assert_eq!(
            list_members(&paged_rows, member),
            list_members(&all_rows, member)
        );
    }
}

#[test]
fn sensor_things_queries_filter_order_and_page() {
    let cluster = start_cluster();
    let rows = query_stage_rows(&cluster);
    let timestamps = list_members(&rows, "/timestamp");
    let fetch_times = |query: &str| {
        list_members(
            &fetch_entities(&cluster, &format!("{OBSERVATIONS}?{query}")),
            "/phenomenonTime",
        )
    };
    assert_eq!(fetch_times("$top=3"), timestamps);
    assert_eq!(
        fetch_times("$top=3&$skip=2&$orderby=phenomenonTime desc"),
        timestamps.iter().rev().skip(2).cloned().collect::<Vec<_>>()
    );
    let [from, to] = [2, 9].map(|position| timestamps[position].as_str().unwrap());
    let filter = format!(
        "$filter=phenomenonTime gt {from} and phenomenonTime le {to} and parameters/verdict eq 'verified'"
    );
    assert_eq!(fetch_times(&format!("{filter}&$top=2")), timestamps[3..=9]);
    assert_eq!(
        fetch_ok(
            &cluster,
            &format!("{OBSERVATIONS}?{filter}&$count=true&$top=0")
        )
        .parse_json(),
        json!({ "@iot.count": 7, "value": [] })
    );
    assert!(
        fetch_times("$filter=parameters/verdict ne 'verified' or parameters/reason ne null")
            .is_empty()
    );

    let all_times = list_members(
        &fetch_ok(&cluster, "/api/v1/readings?sensor=a&sensor=b&format=jsonl").parse_rows(),
        "/timestamp",
    );
    let merged = list_members(
        &fetch_entities(
            &cluster,
            "/sta/v1.1/Observations?$orderby=phenomenonTime&$top=5",
        ),
        "/phenomenonTime",
    );
    assert!(
        merged.len() == all_times.len()
            && merged.is_sorted_by_key(|time| time.as_str().map(String::from))
    );
    assert_eq!(
        fetch_entities(&cluster, "/sta/v1.1/Observations?$top=11").len(),
        all_times.len()
    );

    let polygon = "geography'POLYGON((-75 40,-74 40,-74 41,-75 41,-75 40))'";
    let site = json!(["O'Neil/1 (east)"]);
    for (target, expected) in [
        (
            format!("Locations?$filter=st_within(location,{polygon})"),
            site.clone(),
        ),
        (
            format!("Things?$filter=not geo.intersects(Locations/location,{polygon})"),
            json!(["007"]),
        ),
        (
            "Things?$filter=Datastreams/ObservedProperty/name eq 'temperature'".into(),
            site,
        ),
        (
            "Datastreams?$orderby=ObservedProperty/name,id desc&$top=1".into(),
            json!(["b:0", "a:0", "a:1"]),
        ),
        (
            "Things('O''Neil/1 (east)')/Datastreams?$filter=unitOfMeasurement/symbol eq 'degC'"
                .into(),
            json!(["a:1"]),
        ),
    ] {
        assert_eq!(
            json!(list_members(
                &fetch_entities(&cluster, &format!("/sta/v1.1/{target}")),
                "/@iot.id"
            )),
            expected,
            "{target}"
        );
    }
    let in_box =
        format!("/sta/v1.1/Observations?$filter=st_within(FeatureOfInterest/feature,{polygon})");
    assert_eq!(fetch_entities(&cluster, &in_box).len(), 2 * rows.len());

    let expand = "$select=name&$expand=Datastreams($select=id;$top=1;$expand=Observations($top=1;$orderby=phenomenonTime desc))";
    let things = fetch_entities(&cluster, &format!("/sta/v1.1/Things?{expand}"));
    let latest = &things[1]["Datastreams"][0]["Observations"][0];
    assert_eq!(
        (&latest["phenomenonTime"], &latest["result"]),
        (timestamps.last().unwrap(), &rows.last().unwrap()["value"])
    );
    assert_eq!(
        fetch_ok(&cluster, latest["@iot.selfLink"].as_str().unwrap()).parse_json()["@iot.id"],
        latest["@iot.id"]
    );
    assert_eq!(
        fetch_entities(
            &cluster,
            things[1]["Datastreams@iot.nextLink"].as_str().unwrap()
        )[0]["@iot.id"],
        "a:1"
    );

    for target in [
        "/sta/v1.1/Things?$filter=length(name) gt 1",
        "/sta/v1.1/Things?$search=a",
        "/api/v1/readings?sensor=a&verdikt=verified",
    ] {
        assert_eq!(
            send_request(&cluster, target).parse_json()["error"]["code"],
            "unsupported_query",
            "{target}"
        );
    }
    assert_eq!(
        send_request(&cluster, "/sta/v1.1/Things('007')/Datastreams('a:0')").status,
        404
    );
}

#[test]
fn an_exhibit_from_the_archive_verifies_with_the_whole_cell_gone() {
    let cluster = start_cluster();
    let expected = cluster.run_ok(&["query", "--sensor", "a"]);
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let export_exhibit = || {
        let _ = std::fs::remove_dir_all(cluster.get_path("exhibit"));
        let arguments = [
            "exhibit",
            "--sensor",
            "a",
            "--archive",
            "deployment/gateway/archive",
            "--root",
            &root,
            "--output",
            "exhibit",
        ];
        let output = cluster.run_command(&arguments);
        let rows =
            std::fs::read_to_string(cluster.get_path("exhibit/readings.csv")).unwrap_or_default();
        let has_all_rows =
            rows.matches(",verified,").count() == expected.matches(",verified,").count();
        has_all_rows
            .then_some(())
            .ok_or_else(|| format!("{rows}{}", String::from_utf8_lossy(&output.stderr)))
    };
    wait_for("the archive to cover every reading", export_exhibit);
    assert!(cluster.get_status()["last_archived_ms"].is_u64());
    cluster.run_ok(&["down"]);
    std::fs::remove_dir_all(cluster.get_path("deployment/stations")).unwrap();
    export_exhibit().unwrap();
    cluster.run_ok(&["verify", "exhibit", "--root", &root]);
}
