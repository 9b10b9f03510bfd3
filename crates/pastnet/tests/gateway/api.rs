//! Declarations, lost quorums, paging and the change feed.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use serde_json::json;

use super::*;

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
    std::thread::sleep(PROOF_EXPIRY);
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
        &format!("{OBSERVATIONS}?$filter=parameters/verdict ne null"),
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
        ("unverifiable", 5 - verified_count),
        ("tainted", rows.len() - 5),
    ];
    assert_verdict_counts(
        &cluster,
        200,
        &expected
            .into_iter()
            .filter(|(_, count)| *count > 0)
            .collect::<Vec<_>>(),
    );
    let unfiltered = fetch_ok(&cluster, OBSERVATIONS).parse_json();
    assert_eq!(
        list_members(
            unfiltered["value"].as_array().unwrap(),
            "/parameters/verdict"
        ),
        vec![json!("verified"); verified_count]
    );
    assert_eq!(
        fetch_ok(&cluster, &evidence).parse_json()["items"][0]["reason"],
        "after_compromise"
    );
    assert_eq!(
        fetch_ok(&cluster, "/api/v1/declarations").parse_json()["items"][0]["sensors"],
        json!(["a"])
    );
    assert!(fetch_ok(&cluster, "/api/v1/map").body.contains("declared"));

    ["station-0", "station-1", "station-2"]
        .into_iter()
        .for_each(|station| cluster.kill_station(station));
    let kill_time = std::time::Instant::now();
    std::thread::sleep(PROOF_EXPIRY);
    wait_until("a lease of the follower has ended", || {
        send_request(&cluster, "/api/v1/changes?sensor=a").status == 503
    });
    assert!(kill_time.elapsed() < MAX_LEASED_PROOF_AGE);
    assert_verdict_counts(&cluster, 503, &[("pending", rows.len())]);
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
    let metrics = fetch_ok(&cluster, "/metrics").body;
    for sample in [
        "problem{cause=\"station_unknown\",subject=\"station-2\"} 1",
        "problem{cause=\"cell_without_quorum\",subject=\"cell-0\"} 1",
        "unreviewed_sensors{cell=\"0\"} 0",
    ] {
        assert!(metrics.contains(sample), "{sample}: {metrics}");
    }
}

#[test]
fn pages_and_the_change_feed_stay_consistent_while_readings_and_declarations_arrive() {
    let cluster = start_cluster();
    wait_until("the gateway has the rows of query", || {
        fetch_ok(&cluster, "/api/v1/readings?variable=stage&sensor=b").body
            == cluster.run_ok(&["query", "--sensor", "b"])
    });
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
    let first_rows = query_stage_rows(&cluster);
    assert_eq!(poll_feed().1, first_rows);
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
    assert_eq!(poll_feed().1, query_stage_rows(&cluster));
    wait_until("a poll has no rows", || poll_feed().0 == 0);
    declare_sensor(&cluster, &first_rows[3]);
    let (_, copied_rows, declaration_count) = poll_feed();
    assert_eq!(
        (copied_rows, declaration_count),
        (query_stage_rows(&cluster), 1)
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
fn every_endpoint_with_from_accepts_a_time_zone() {
    let cluster = start_cluster();
    for endpoint in ["readings", "changes", "plot", "records"] {
        let target =
            format!("/api/v1/{endpoint}?sensor=a&from=2020-01-01&time_zone=America/Denver");
        common::wait_for(&target, || match send_request(&cluster, &target).status {
            200 => Ok(()),
            503 => Err("no quorum".to_owned()),
            status => panic!("{target} gave status {status}"),
        });
        let target = format!("/api/v1/{endpoint}?sensor=a&time_zone=Nowhere");
        assert_eq!(send_request(&cluster, &target).status, 400, "{target}");
    }
}

#[test]
fn a_cell_without_a_quorum_does_not_hide_another_cells_declarations() {
    let cluster = Cluster::initialize(14, 2, &[]);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    let [cut_off, reachable] = ["sensor-0", "sensor-1"]
        .map(|id| fetch_ok(&cluster, &format!("/api/v1/sensors/{id}")).parse_json());
    assert_ne!(cut_off["cell"], reachable["cell"]);
    for station in &cut_off["notaries"].as_array().unwrap()[..3] {
        cluster.signal_station(station.as_str().unwrap(), common::Signal::STOP);
    }
    cluster.run_ok(&[
        "declare", "--sensor", "sensor-1", "--at", "now", "--reason", "stolen", "--yes",
    ]);
    wait_until("the declaration log has the declaration", || {
        let response = send_request(&cluster, "/api/v1/declarations");
        response.status == 503 && response.body.contains("stolen")
    });
    for (query, expected) in [
        ("site=site-1", 200),
        ("site=site-0", 503),
        ("variable=value", 503),
    ] {
        assert_eq!(
            send_request(&cluster, &format!("/api/v1/readings?{query}")).status,
            expected,
            "{query}"
        );
    }
    let headers = send_request(&cluster, "/api/v1/latest").headers;
    assert!(
        headers.contains(&format!("{}=pending", cut_off["cell"]).replace('"', "")),
        "{headers}"
    );

    // A gateway of the other cell alone is not affected, and refuses what it cannot answer.
    stop_gateway(&cluster, common::Signal::TERM);
    let settings = format!("cells = [{}]", reachable["cell"]).replace('"', "");
    std::fs::write(
        cluster.get_path("deployment/gateway/gateway.toml"),
        settings,
    )
    .unwrap();
    let _gateway = cluster.spawn_command(&["gateway"]);
    let address = cluster.open_deployment().get_gateway_address();
    wait_until("the gateway serves its cell", || {
        TcpStream::connect(address).is_ok()
            && send_request(&cluster, "/api/v1/readings?variable=value").status == 200
    });
    let response = send_request(&cluster, "/api/v1/readings?site=site-0");
    assert_eq!(response.status, 421, "{}", response.body);
}

/// The gateway's timeout for a client that does not read.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_STREAM_COUNT: usize = 3;

/// Returns the next line without its line break, or an empty one at the end of the connection.
fn read_line(stream: &mut BufReader<TcpStream>) -> String {
    let mut line = String::new();
    drop(stream.read_line(&mut line));
    line.strip_suffix("\r\n").unwrap_or_default().to_owned()
}

/// Returns the unread body of a response with status 200 that is as of `min_as_of` or later, and the
/// time of its request. A 503, or an answer as of an earlier time, can lack rows.
fn open_stream(
    cluster: &Cluster,
    target: &str,
    min_as_of: jiff::Timestamp,
) -> (BufReader<TcpStream>, Instant) {
    let address = cluster.open_deployment().get_gateway_address();
    common::wait_for("an answer as of min_as_of", || {
        let requested_at = Instant::now();
        let mut stream = BufReader::new(TcpStream::connect(address).unwrap());
        write!(
            stream.get_mut(),
            "GET {target} HTTP/1.1\r\nHost: {address}\r\n\r\n"
        )
        .unwrap();
        let lines = std::iter::repeat_with(|| read_line(&mut stream));
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let as_of =
            (head.iter()).find_map(|line| line.strip_prefix("pastnet-as-of: ")?.parse().ok());
        match as_of >= Some(min_as_of) && head[0].contains("200") {
            true => Ok((stream, requested_at)),
            false => Err(head.join("; ")),
        }
    })
}

/// Returns the data of the chunks, and whether the final chunk has arrived.
fn read_chunked_body(stream: &mut BufReader<TcpStream>) -> (Vec<u8>, bool) {
    let mut body = Vec::new();
    loop {
        match u64::from_str_radix(&read_line(stream), 16) {
            Ok(size_bytes @ 1..) => drop(stream.by_ref().take(size_bytes).read_to_end(&mut body)),
            result => return (body, result.is_ok()),
        }
        read_line(stream);
    }
}

/// Returns a cluster whose sensor has 50,000 sealed readings, and a time after the last.
fn start_cluster_with_long_series() -> (Cluster, jiff::Timestamp) {
    let cluster = Cluster::initialize(
        7,
        1,
        &["--testimony-interval", "500ms", "--seal-interval", "2s"],
    );
    cluster.run_ok(&["up", "--timeout", "120s"]);
    let values = "value\n".to_owned() + &"1.5\n".repeat(50_000);
    std::fs::write(cluster.get_path("values.csv"), values).unwrap();
    cluster.run_ok(&[
        "replay",
        "--sensor",
        "sensor-0",
        "values.csv",
        "--column",
        "value",
    ]);
    let end_time = jiff::Timestamp::now();
    // Only sealed readings fill a page. `sealed_readings` lacks those that a slow station first gets in a seal.
    wait_until("every reading is sealed", || {
        (0..7).all(|number| {
            let report = cluster.fetch_report(&format!("station-{number}"));
            report.status.slots[0].unsealed_readings == 0
        })
    });
    (cluster, end_time)
}

#[test]
fn a_stream_and_a_query_keep_their_selection_when_its_site_is_renamed() {
    let (cluster, end_time) = start_cluster_with_long_series();
    for attempt in 0..MAX_STREAM_COUNT {
        let target = format!("/api/v1/readings?site=site-{attempt}&format=jsonl");
        let (mut stream, _) = open_stream(&cluster, &target, end_time);
        let mut query = cluster.build_command(&["query", "--site", &format!("site-{attempt}")]);
        let mut query = query.stdout(std::process::Stdio::piped()).spawn().unwrap();
        (query.stdout.as_mut().unwrap().read_exact(&mut [0; 1000])).unwrap();
        let table = format!(
            "id,site,variables,units\nsensor-0,site-{},value,m\n",
            attempt + 1
        );
        std::fs::write(cluster.get_path("renamed.csv"), table).unwrap();
        let arguments =
            "add --sensors-file renamed.csv --update --correct-past --reason test --yes";
        cluster.run_ok(&Vec::from_iter(arguments.split(' ')));
        wait_until("the gateway has the record", || {
            send_request(&cluster, &format!("{target}&limit=1")).status == 404
        });
        let ((body, is_complete), output) = (
            read_chunked_body(&mut stream),
            query.wait_with_output().unwrap(),
        );
        // An overloaded machine can abort a read, which the client then notices.
        if is_complete && output.status.success() {
            let line_count = output.stdout.iter().filter(|byte| **byte == b'\n').count();
            assert!(
                line_count > 49_980,
                "query has printed {line_count} further lines"
            );
            let sites = list_members(&parse_json_lines(&body), "/site");
            assert!(sites.iter().all(|it| *it == format!("site-{attempt}")));
            return assert_eq!(sites.len(), 50_000);
        }
    }
    panic!("each of {MAX_STREAM_COUNT} streams was aborted");
}

#[test]
fn streamed_rows_show_a_declaration_within_a_page() {
    let (cluster, end_time) = start_cluster_with_long_series();
    let rows = common::wait_for("a quorum", || super::replica::query_all_rows(&cluster, &[]));
    assert_eq!(rows.len(), 50_000);
    let (indices, at) = (
        list_members(&rows, "/index"),
        rows[0]["timestamp"].as_str().unwrap(),
    );
    let target = "/api/v1/readings?sensor=sensor-0&format=jsonl";
    let wait_for_taint = |is_tainted| {
        wait_until("the gateway has the record", || {
            let response = send_request(&cluster, &format!("{target}&limit=1"));
            response.status == 200 && response.body.contains("tainted") == is_tainted
        })
    };
    let log_path = pastnet_supervisor::Service::for_gateway(&cluster.open_deployment()).log_path;
    let count_quorum_aborts = || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        log.matches("response aborted: a cell has no quorum")
            .count()
    };
    for _ in 0..MAX_STREAM_COUNT {
        let abort_count = count_quorum_aborts();
        let (mut stream, requested_at) = open_stream(&cluster, target, end_time);
        let output = cluster.run_ok(&[
            "declare", "--sensor", "sensor-0", "--at", at, "--reason", "opened", "--yes",
        ]);
        wait_for_taint(true);
        let stall_duration = requested_at.elapsed();
        let (body, is_complete) = read_chunked_body(&mut stream);
        let end_index = body.iter().rposition(|byte| *byte == b'\n').unwrap();
        let actual = parse_json_lines(&body[..=end_index]);
        assert!(indices.starts_with(&list_members(&actual, "/index")));
        assert_ne!(actual[0]["verdict"], "tainted");
        // The buffers between the gateway and this test hold under half of the rows.
        assert!((actual.iter().skip(45_000)).all(|row| row["verdict"] == "tainted"));
        if is_complete {
            return assert_eq!((actual.len(), end_index + 1), (rows.len(), body.len()));
        }
        // `docs/spec/api.md` specifies an abort in these two cases, which an overloaded machine can cause.
        assert!(
            count_quorum_aborts() > abort_count || stall_duration >= SEND_TIMEOUT,
            "the stream was aborted after {} rows without a lost quorum or a timeout",
            actual.len()
        );
        let id = output.split_whitespace().last().unwrap();
        cluster.run_ok(&["withdraw", id, "--reason", "test", "--yes"]);
        wait_for_taint(false);
    }
    panic!("each of {MAX_STREAM_COUNT} streams was aborted");
}
