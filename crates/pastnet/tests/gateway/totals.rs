//! Totals from the command line, the gateway, the archive and an exhibit.

use std::fs;

use pastnet::connection::Connection;
use pastnet_exhibit::{TotalsOptions, compute_totals};
use pastnet_verify::UtcOffsets;
use pastnet_verify::totals::{TotalKind, format_json_lines};

use super::*;

const FLOW_SENSORS: &str = "id,site,variables,units
a,O'Neil/1 (east),stage;flow,m;l/s
b,007,flow,l/s
c,pond,stage,m
";
const HOLD_MS: i64 = 300;

fn parse_time_ms(text: &Value) -> i64 {
    let timestamp: jiff::Timestamp = text.as_str().unwrap().parse().unwrap();
    timestamp.as_millisecond()
}

/// Returns the millionths of a litre of `sensors` before `to_ms`, added up millisecond by millisecond,
/// and the number of those milliseconds. Later rows and later sensors overwrite earlier ones.
fn integrate_rows(cluster: &Cluster, sensors: &[&str], to_ms: i64) -> (i64, usize) {
    let mut rates = std::collections::BTreeMap::new();
    for sensor in sensors {
        let (rows, _) = cluster.query_rows(&[
            "--sensor",
            sensor,
            "--variable",
            "flow",
            "--verdict",
            "verified",
        ]);
        for row in rows {
            let from_ms = parse_time_ms(&row["timestamp"]);
            let thousandths = (row["value"].as_f64().unwrap() * 1000.0).round() as i64;
            rates.extend(
                (from_ms..to_ms.min(from_ms + HOLD_MS)).map(|time_ms| (time_ms, thousandths)),
            );
        }
    }
    (rates.values().sum(), rates.len())
}

#[test]
fn every_interface_gives_the_exact_totals_of_a_site_with_two_devices() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    cluster.run_ok(&["replace-sensor", "--id", "b", "--new-id", "b2"]);
    cluster.run_fleet("3s");
    wait_until_verified(&cluster);
    let (rows, _) = cluster.query_rows(&["--sensor", "b2"]);
    let get_timestamp = |offset: usize| rows[rows.len() - offset]["timestamp"].as_str().unwrap();
    cluster.run_ok(&[
        "declare",
        "--sensor",
        "b2",
        "--at",
        get_timestamp(5),
        "--reason",
        "opened",
        "--yes",
    ]);
    let to = get_timestamp(2);

    fs::write(
        cluster.get_path("sites.csv"),
        "\u{feff}Owner;Site ID\r\nMill;007\r\nFarm;O'Neil/1 (east)\r\n",
    )
    .unwrap();
    let options = ["--sites-file", "sites.csv", "--unit", "l", "--to", to];
    let total = [&["total", "--variable", "flow"], &options[..]].concat();
    let totals = parse_json_lines(
        cluster
            .run_ok(&[&total[..], &["--format", "jsonl"]].concat())
            .as_bytes(),
    );
    assert_eq!(list_members(&totals, "/site"), ["007", "O'Neil/1 (east)"]);
    // No value of `b2` holds past its compromise.
    let sites = [(&["b", "b2"][..], get_timestamp(5)), (&["a"], to)];
    for (row, (sensors, end)) in totals.iter().zip(sites) {
        let (expected, covered_ms) = integrate_rows(&cluster, sensors, parse_time_ms(&end.into()));
        assert!(covered_ms > 3000);
        assert_eq!(
            (row["total"].as_f64().unwrap() * 1e6).round() as i64,
            expected
        );
        assert_eq!(row["covered_ms"], covered_ms);
    }

    let expected = cluster.run_ok(&total);
    let target =
        format!("/api/v1/totals?site=007&site=O'Neil/1 (east)&variable=flow&unit=l&to={to}");
    assert_eq!(fetch_ok(&cluster, &target).body, expected);
    let archived = [&total[..], &["--archive", "deployment/gateway/archive"]].concat();
    wait_until("the archive gives the totals", || {
        cluster.run_command(&archived).stdout == expected.as_bytes()
    });
    let written = cluster.run_ok(
        &[
            &["exhibit", "--total", "flow", "--output", "exhibit"],
            &options[..],
        ]
        .concat(),
    );
    assert_eq!(
        fs::read_to_string(cluster.get_path("exhibit/totals.csv")).unwrap(),
        expected
    );

    let exhibit_id = written.split_whitespace().nth(2).unwrap();
    let records = fetch_ok(&cluster, &format!("/api/v1/records?exhibit={exhibit_id}"));
    fs::write(cluster.get_path("records.json"), records.body).unwrap();
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let verify = [
        "verify",
        "exhibit",
        "--root",
        &root,
        "--records",
        "records.json",
        "--site",
    ];
    assert!(
        cluster
            .run_ok(&[&verify[..], &["007"]].concat())
            .contains("Newer records as of")
    );
    assert!(
        cluster
            .run_failing(&[&verify[..], &["pond"]].concat())
            .contains("no site \"pond\"")
    );

    let unit_table = "id,variables,units\nb,flow,cfs\nb2,flow,l/s\n";
    fs::write(cluster.get_path("unit.csv"), unit_table).unwrap();
    cluster.run_ok(&[
        "add",
        "--sensors-file",
        "unit.csv",
        "--update",
        "--correct-past",
        "--yes",
    ]);
    cluster.run_ok(&["records", "exhibit", "--output", "records.json"]);
    let output = cluster.run_command(&[&verify[..], &["007"]].concat());
    let text = String::from_utf8(output.stdout).unwrap();
    let last_line = text.lines().last().unwrap();
    assert!(
        output.status.code() == Some(3)
            && last_line.contains(r#"the total of site "007" changes"#)
            && last_line.contains(r#"the unit 1 of sensor "b" from "l/s" to "cfs""#),
        "{last_line}"
    );

    for (site, variable, expected) in [
        ("pond", "stage", "a total needs a volume per time"),
        ("pond", "flow", "no sensor of site \"pond\" measures"),
        ("7", "flow", "site \"7\" is not in the registry"),
    ] {
        let error = cluster.run_failing(&["total", "--site", site, "--variable", variable]);
        assert!(error.contains(expected), "{error}");
    }
    for (target, status) in [
        ("/api/v1/totals?site=pond&variable=stage", 400),
        ("/api/v1/totals?site=007&variable=flow&unit=ml", 400),
        ("/api/v1/records?exhibit=../deployment", 404),
    ] {
        assert_eq!(send_request(&cluster, target).status, status, "{target}");
    }
}

#[test]
fn archived_totals_state_their_as_of_time_and_need_every_listed_record() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let (rows, _) = cluster.query_rows(&["--sensor", "b"]);
    let declared = cluster.run_ok(&[
        "declare", "--sensor", "b", "--at", "now", "--reason", "opened", "--yes",
    ]);
    let declared_ms = jiff::Timestamp::now().as_millisecond();
    cluster.run_fleet("3s");
    let total = [
        "total",
        "--site",
        "007",
        "--variable",
        "flow",
        "--format",
        "jsonl",
    ];
    let archived = [
        &total[..],
        &["--archive", "deployment/gateway/archive", "--root", &root],
    ]
    .concat();
    let row = common::wait_for("a checkpoint after the declaration", || {
        let output = cluster.run_command(&archived);
        let error = String::from_utf8(output.stderr).unwrap();
        let as_of = (error.split_once(" as of ")).and_then(|(_, text)| text.split_once(". "));
        let is_later = as_of.is_some_and(|(time, _)| parse_time_ms(&time.into()) > declared_ms);
        (parse_json_lines(&output.stdout).pop().filter(|_| is_later)).ok_or(error)
    });
    let expected = cluster.run_ok(&[&total[..], &["--to", row["to"].as_str().unwrap()]].concat());
    assert!(row["total"].is_number(), "{row}");
    assert_eq!([row], parse_json_lines(expected.as_bytes())[..]);

    stop_gateway(&cluster, common::Signal::TERM);
    let error = cluster.run_failing(&[&archived[..], &["--as-of", "now"]].concat());
    assert!(error.contains("only as of"), "{error}");
    let id = declared.split_whitespace().last().unwrap();
    let path = format!("deployment/gateway/archive/v1/{root}/registry/{id}.record");
    fs::remove_file(cluster.get_path(&path)).unwrap();
    // This range ends before the checkpoints that list the declaration.
    let error = cluster.run_failing(
        &[
            &archived[..],
            &["--to", rows[8]["timestamp"].as_str().unwrap()],
        ]
        .concat(),
    );
    assert!(
        error.contains(&format!("the archive lacks record {id}")),
        "{error}"
    );
}

#[test]
fn archived_total_never_omits_a_declaration_that_precedes_the_command() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    let deployment = cluster.open_deployment();
    let (rows, _) = cluster.query_rows(&["--sensor", "b"]);
    let get_timestamp = |index: usize| rows[index]["timestamp"].as_str().unwrap();
    let total = format!("total --site 007 --variable flow --to {}", get_timestamp(8));
    let archived = format!(
        "{total} --archive deployment/gateway/archive --root {}",
        deployment.get_root_fingerprint()
    );
    let [total, archived] = [&total, &archived].map(|text| Vec::from_iter(text.split(' ')));
    wait_until("the archive gives the total", || {
        cluster.run_command(&archived).status.success()
    });
    let gateway = pastnet_supervisor::Service::for_gateway(&deployment);
    gateway.send_signal(common::Signal::STOP).unwrap();
    let declare = format!(
        "declare --sensor b --at {} --reason opened --yes",
        get_timestamp(4)
    );
    cluster.run_ok(&Vec::from_iter(declare.split(' ')));
    let expected = cluster.run_ok(&total);

    let output = std::thread::scope(|scope| {
        let command = scope.spawn(|| cluster.run_command(&archived));
        std::thread::sleep(std::time::Duration::from_secs(3));
        gateway.send_signal(common::Signal::CONT).unwrap();
        command.join().unwrap()
    });
    // On a loaded machine the command can end before the next checkpoint, and must then fail.
    assert!(
        !output.status.success() || output.stdout == expected.as_bytes(),
        "{output:?}; expected {expected}"
    );
    wait_until("the archive gives the new total", || {
        cluster.run_command(&archived).stdout == expected.as_bytes()
    });
}

#[test]
fn archive_with_a_truncated_last_checkpoint_gives_totals_only_on_request() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    let run_command = |command: &str| cluster.run_command(&Vec::from_iter(command.split(' ')));
    let total =
        "total --site 007 --variable flow --format jsonl --archive deployment/gateway/archive";
    let wait_for_end = |previous: &str| {
        common::wait_for("a later checkpoint", || {
            let row = parse_json_lines(&run_command(total).stdout).pop();
            let end = row.map(|row| row["to"].as_str().unwrap().to_owned());
            end.filter(|end| end.as_str() > previous)
                .ok_or("no later total".to_owned())
        })
    };
    let end = wait_for_end("");
    wait_for_end(&wait_for_end(&end));
    stop_gateway(&cluster, common::Signal::TERM);
    let root = cluster.open_deployment().get_root_fingerprint();
    let list_entries = |path: std::path::PathBuf| {
        fs::read_dir(path)
            .unwrap()
            .map(|entry| entry.unwrap().path())
    };
    let days = list_entries(cluster.get_path(&format!(
        "deployment/gateway/archive/v1/{root}/cell-0/checkpoints"
    )));
    let paths = Vec::from_iter(days.flat_map(list_entries));
    // A name starts with the checkpoint's range, and a renewed checkpoint repeats it.
    let parse_last_ms = |path: &std::path::PathBuf| {
        let name = path.file_name().unwrap().to_str().unwrap();
        name.split('-')
            .nth(1)
            .and_then(|last_ms| last_ms.parse::<u64>().ok())
    };
    let last = paths.iter().map(parse_last_ms).max().unwrap();
    for path in paths.iter().filter(|path| parse_last_ms(path) == last) {
        let bytes = fs::read(path).unwrap();
        fs::remove_file(path).unwrap();
        fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
    }
    let error = String::from_utf8(run_command(&format!("{total} --to {end}")).stderr).unwrap();
    assert!(
        error.contains("last checkpoint is missing or invalid"),
        "{error}"
    );
    let output = run_command(&format!("{total} --to {end} --as-of {end}"));
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn annotation_after_the_last_checkpoint_needs_current_records() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    let run_command = |command: &str| cluster.run_command(&Vec::from_iter(command.split(' ')));
    let exhibit = "exhibit --site 007 --total flow --archive deployment/gateway/archive --output";
    wait_until("the archive has a checkpoint", || {
        run_command(&format!("{exhibit} earlier")).status.success()
    });
    stop_gateway(&cluster, common::Signal::TERM);
    let annotate = "annotate --site 007 --variable flow --from 2020-01-01T00:00:00Z --to now --offset 1 --reason drift --yes";
    assert!(run_command(annotate).status.success());

    let output = run_command(&format!("{exhibit} later"));
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && error.contains("do not confirm 1"),
        "{error}"
    );
    let verify = format!(
        "verify later --root {}",
        cluster.open_deployment().get_root_fingerprint()
    );
    assert_eq!(run_command(&verify).status.code(), Some(3));
    cluster.run_ok(&["records", "later", "--output", "records.json"]);
    let output = run_command(&format!("{verify} --records records.json"));
    assert_eq!(output.status.code(), Some(0), "{output:?}");
}

#[test]
fn a_site_has_no_total_while_the_cell_that_moved_a_device_to_it_has_no_quorum() {
    let cluster = Cluster::create_empty();
    fs::write(
        cluster.get_path("sensors.csv"),
        "id,site,variables,units\na,weir,flow,cfs\nb,depot,flow,cfs\n",
    )
    .unwrap();
    cluster.run_ok(&["init", "--stations", "14", "--sensors-file", "sensors.csv"]);
    cluster.start_stations();
    let registry = cluster.open_deployment().load_registry().unwrap();
    let [own_cell, other_cell] = ["a", "b"].map(|name| registry.find_sensor(name).unwrap().cell());
    assert_ne!(own_cell, other_cell);
    let registry_path = cluster.get_path("deployment/registry");
    let older_registry = fs::read(&registry_path).unwrap();
    fs::write(cluster.get_path("moved.csv"), "id,site\nb,weir\n").unwrap();
    cluster.run_ok(&["add", "--sensors-file", "moved.csv", "--update", "--yes"]);
    let total = ["total", "--site", "weir", "--variable", "flow"];
    cluster.run_ok(&total);

    for member in registry.get_members(other_cell).unwrap() {
        cluster.kill_station(&pastnet_client::get_station_name(&registry, member.station));
    }
    fs::write(&registry_path, &older_registry).unwrap();
    let error = cluster.run_failing(&total);
    assert!(
        error.contains("every device of the sites") && error.contains("no quorum"),
        "{error}"
    );
    fs::write(&registry_path, &older_registry).unwrap();
    let _gateway = cluster.spawn_command(&["gateway"]);
    let address = cluster.open_deployment().get_gateway_address();
    wait_until("the gateway serves the cell of `a`", || {
        TcpStream::connect(address).is_ok()
            && send_request(&cluster, "/api/v1/readings?sensor=a").status == 200
    });
    for target in [
        "/api/v1/totals?site=weir&variable=flow",
        "/api/v1/readings?site=weir",
        "/sta/v1.1/FeaturesOfInterest('weir')/Observations",
    ] {
        assert_eq!(send_request(&cluster, target).status, 503, "{target}");
    }
}

#[test]
fn summaries_and_totals_share_the_days_of_the_deployment() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    cluster.run_ok(&["configure", "--time-zone", "Asia/Kathmandu"]);
    let (rows, _) = cluster.query_rows(&["--sensor", "b"]);
    let first: jiff::Timestamp = rows[0]["timestamp"].as_str().unwrap().parse().unwrap();
    let day = first.in_tz("Asia/Kathmandu").unwrap().date();
    let query = format!(
        "site=007&variable=flow&format=jsonl&interval=day&from={day}&to={}",
        day.tomorrow().unwrap()
    );
    let target = format!("/api/v1/summaries?{query}");
    wait_until("the gateway has the time zone", || {
        send_request(&cluster, &target).status == 200
    });
    let summary = &fetch_ok(&cluster, &target).parse_rows()[0];
    let total = &fetch_ok(&cluster, &format!("/api/v1/totals?{query}")).parse_rows()[0];
    assert_eq!(total["from"], format!("{day}T00:00:00.000+05:45"));
    assert_eq!(
        [&summary["start"], &summary["end"]].map(parse_time_ms),
        [&total["from"], &total["to"]].map(parse_time_ms)
    );
}

#[test]
fn a_total_starts_again_when_a_page_brings_a_record() {
    let cluster = start_cluster_with(FLOW_SENSORS);
    let Connection {
        client, runtime, ..
    } = Connection::open(&cluster.get_path("deployment")).unwrap();
    let options = TotalsOptions {
        variable: "flow".into(),
        kind: TotalKind::Rate,
        unit: "l".parse().unwrap(),
        interval: None,
    };
    let (sites, zone) = (["007".to_owned()], jiff::tz::TimeZone::UTC);
    let request = options
        .resolve(&client.get_registry(), &sites, 0..u64::MAX, &zone)
        .unwrap();
    let compute_total = || {
        let totals = runtime
            .block_on(compute_totals(&client, &sites, &request))
            .unwrap();
        format_json_lines(&totals, &UtcOffsets::new(&zone, request.get_range_ms()))
    };
    let original = compute_total();
    let annotate = "annotate --site 007 --variable flow --from 2020-01-01T00:00:00Z --to now --offset 1 --reason drift --yes";
    cluster.run_ok(&Vec::from_iter(annotate.split(' ')));
    // The client learns of the annotation from the first page of the first of these.
    let (first, second) = (compute_total(), compute_total());
    assert_ne!(second, original);
    assert_eq!(first, second);
}

#[test]
fn a_total_of_overlapping_meters_is_refused_with_status_400() {
    let cluster = start_cluster_with("id,site,variables,units\na,weir,flow,l/s\nb,weir,flow,l/s\n");
    for target in [
        "/api/v1/totals?site=weir&variable=flow",
        "/api/v1/exhibit?site=weir&total=flow",
    ] {
        let response = common::wait_for("a quorum", || {
            let response = send_request(&cluster, target);
            match response.status {
                503 => Err(response.body),
                _ => Ok(response),
            }
        });
        assert_eq!(response.status, 400, "{target}: {}", response.body);
        assert!(response.body.contains("both measure"), "{}", response.body);
    }
}
