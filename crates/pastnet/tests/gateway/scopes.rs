//! What a limited token can read. Every name and value outside its scope has one of [`SECRETS`].

use std::collections::BTreeSet;

use parquet::file::reader::{FileReader, SerializedFileReader};

use super::tokens::{issue_token, send_with_token};
use super::*;

/// In order: names, variables and attributes; stations; values; latitudes of sites; latitudes of stations.
const SECRETS: [&str; 5] = ["zenith", "mast-", "987654.", "61.2345", "62.3456"];
const OWN_VALUE: &str = "1.5";
const FOREIGN_VALUE: &str = "987654.25";
const HEADER: &str = "id,site,latitude,longitude,variables,units,owner";
/// `leaving` and `arriving` move between the owners, the site of `sold` changes its owner, and the site of
/// `renamed` its name.
const SENSORS_BEFORE: &str = "own,weir,40.5,-74.5,flow,l/s,ranch
leaving,ditch,40.5,-74.5,flow,l/s,ranch
arriving,zenith-canal,61.2345,-74.5,flow,l/s,zenith
sold,well,40.5,-74.5,flow,l/s,ranch
renamed,old-name,40.5,-74.5,flow,l/s,ranch
zenith-meter,zenith-pump,61.2345,-74.5,flow;zenith-depth,l/s;m,zenith
zenith-spare,zenith-canal,61.2345,-74.5,level,m,zenith";
const SENSORS_AFTER: &str = "own,weir,40.5,-74.5,flow,l/s,ranch
leaving,zenith-field,61.2345,-74.5,flow,l/s,zenith
arriving,spring,40.5,-74.5,flow,l/s,ranch
sold,well,40.5,-74.5,flow,l/s,zenith";
/// The paths that refuse a limited token.
const UNLIMITED_PATHS: [&str; 4] = [
    "/api/v1/stations",
    "/api/v1/health",
    "/api/v1/audible-sensors",
    "/metrics",
];
/// Each with a sensor and its site. The last is unknown, and the one before it foreign.
const SUBJECTS: [(&str, &str); 7] = [
    ("own", "weir"),
    ("leaving", "ditch"),
    ("arriving", "spring"),
    ("sold", "well"),
    ("renamed", "new-name"),
    ("zenith-meter", "zenith-pump"),
    ("absent-meter", "absent-pump"),
];

/// Returns the queries for the documented `path`. `{sensor}`, `{site}`, `{index}`, `{timestamp}` and `{day}` are placeholders.
fn list_targets(path: &str) -> Vec<String> {
    let selections = [
        "sensor={sensor}",
        "site={site}",
        "sensor=own&site={site}",
        "attribute=owner:{site}",
        "variable=flow",
        "bbox=-180,-90,180,90",
    ];
    let add_selections = |queries: &[&str]| {
        Vec::from_iter(
            queries
                .iter()
                .flat_map(|query| selections.map(|it| format!("{path}?{it}&{query}"))),
        )
    };
    let add_queries =
        |queries: &[&str]| Vec::from_iter(queries.iter().map(|query| format!("{path}?{query}")));
    match path.trim_start_matches("/api/v1/") {
        "readings" => add_selections(&["all_rows=true", "format=parquet", "limit=3", "limit=1000&format=jsonl"]),
        "latest" => [add_selections(&[""]), add_queries(&[""])].concat(),
        "export" => [add_selections(&["day={day}"]), add_queries(&["day={day}"])].concat(),
        "summaries" => [add_selections(&["interval=day", "interval=1s&group=site"]), add_queries(&[""])].concat(),
        "changes" => [add_selections(&["changed_ranges=true"]), add_queries(&[""])].concat(),
        "sites" => [add_selections(&[""]), add_queries(&["format=csv", "format=geojson", "search={site}"])].concat(),
        "sensors" => [add_selections(&[""]), add_queries(&["", "search={site}"])].concat(),
        "sensors/{id}" => vec!["/api/v1/sensors/{sensor}".to_owned()],
        "totals" | "voided" => add_queries(&["site={site}&variable=flow&from={day}T00:00:00Z&to=2100-01-01T00:00:00Z", "site={site}&variable=level"]),
        "exhibit" | "records" => add_queries(&["sensor={sensor}", "site={site}"]),
        "plot" => add_queries(&["sensor={sensor}", "sensor={sensor}&variable=flow", "sensor=leaving&site={site}"]),
        "evidence" => add_queries(&["sensor={sensor}&{first}", "sensor={sensor}&{last}"]),
        "silent-sensors" => add_queries(&["", "format=csv"]),
        "audible-sensors" => add_queries(&["station=mast-0"]),
        "declarations" | "map" | "stations" | "health" | "/metrics" | "/healthz" => add_queries(&[""]),
        "/log/checkpoint" => Vec::from_iter(["checkpoint", "key", "../log-salter"].map(|file| format!("/log/{file}"))),
        "/sta/v1.1/{entitySet}" => Vec::from_iter(
            [
                "",
                "Things?$count=true&$expand=Locations,Datastreams/Observations($top=1000),Datastreams/Sensor",
                "Locations?$expand=Things",
                "HistoricalLocations",
                "FeaturesOfInterest?$expand=Observations($top=1000)",
                "Sensors?$expand=Datastreams/Thing",
                "ObservedProperties?$expand=Datastreams",
                "Datastreams?$select=id,name,phenomenonTime,properties",
                "Observations?$top=1000&$filter=parameters/verdict ne null",
                "Observations?$orderby=phenomenonTime desc&$expand=FeatureOfInterest",
                "Things?$count=true&$filter=name eq '{site}'",
                "Observations?$count=true&$filter=Datastream/Sensor/name eq '{sensor}'",
                "Things('{site}')/Datastreams",
                "Sensors('{sensor}')/properties",
                "Datastreams('{sensor}:0')/Observations",
            ]
            .map(|suffix| format!("/sta/v1.1/{suffix}")),
        ),
        _ => panic!("add requests for the path {path} to list_targets"),
    }
}

/// Returns the headers and the body as text, with a ZIP or Parquet file decoded.
pub fn decode_response(response: &Response) -> String {
    let mut text = format!("{}\n", response.headers);
    if response.body_bytes.starts_with(b"PK") {
        let mut archive = zip::ZipArchive::new(std::io::Cursor::new(&response.body_bytes)).unwrap();
        for index in 0..archive.len() {
            let mut bytes = Vec::new();
            archive
                .by_index(index)
                .unwrap()
                .read_to_end(&mut bytes)
                .unwrap();
            text += &String::from_utf8_lossy(&bytes);
        }
    } else if response.body_bytes.starts_with(b"PAR1") {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&response.body_bytes).unwrap();
        let reader = SerializedFileReader::new(file).unwrap();
        text.extend(
            reader
                .get_row_iter(None)
                .unwrap()
                .map(|row| row.unwrap().to_string()),
        );
    } else {
        text += &response.body;
    }
    text
}

pub fn run_line(cluster: &Cluster, line: &str) {
    cluster.run_ok(&Vec::from_iter(line.split(' ')));
}

fn write_sensors(cluster: &Cluster, rows: &str) {
    std::fs::write(
        cluster.get_path("sensors.csv"),
        format!("{HEADER}\n{rows}\n"),
    )
    .unwrap();
}

/// Gives each of `sensors` five readings with `value`.
fn replay_value(cluster: &Cluster, sensors: &[&str], value: &str) {
    std::fs::write(
        cluster.get_path("values.csv"),
        format!("flow\n{}", format!("{value}\n").repeat(5)),
    )
    .unwrap();
    std::thread::scope(|threads| {
        for sensor in sensors {
            threads.spawn(move || {
                run_line(
                    cluster,
                    &format!(
                        "replay values.csv --sensor {sensor} --column flow --variable flow --yes"
                    ),
                )
            });
        }
    });
}

/// Returns a cluster with the readings before and after the changes, and a token for all sites.
fn start_basin() -> (Cluster, String) {
    let cluster = Cluster::create_empty();
    let stations =
        String::from_iter((0..7).map(|index| format!("mast-{index},62.3456,-74.{index}\n")));
    std::fs::write(
        cluster.get_path("stations.csv"),
        format!("id,latitude,longitude\n{stations}"),
    )
    .unwrap();
    write_sensors(&cluster, SENSORS_BEFORE);
    run_line(
        &cluster,
        "init --stations-file stations.csv --sensors-file sensors.csv --sample-period 200ms --testimony-interval 500ms --seal-interval 2s",
    );
    run_line(&cluster, "up --timeout 120s");
    replay_value(&cluster, &["own", "leaving", "sold", "renamed"], OWN_VALUE);
    replay_value(&cluster, &["arriving", "zenith-meter"], FOREIGN_VALUE);
    let token = issue_token(&cluster, &["--name", "observatory"]);
    (cluster, token)
}

/// Waits until the gateway has `row_count` rows of the variable `flow`, none of them pending.
fn wait_for_rows(cluster: &Cluster, token: &str, row_count: usize) -> Vec<Value> {
    common::wait_for("the gateway has the rows", || {
        let response = send_with_token(
            cluster,
            token,
            "/api/v1/readings?variable=flow&format=jsonl",
        );
        let rows = response.parse_rows();
        let is_final =
            rows.len() == row_count && rows.iter().all(|row| row["verdict"] != "pending");
        is_final.then_some(rows).ok_or(response.body)
    })
}

/// Returns the text of all responses of the feed after `cursor`, and advances that.
fn follow_feed(cluster: &Cluster, token: &str, cursor: &mut String) -> String {
    let mut text = String::new();
    wait_until("the feed has no more changes", || {
        let response = send_with_token(cluster, token, &format!("/api/v1/changes?cursor={cursor}"));
        text += &response.body;
        let changes = response.parse_json();
        changes["cursor"]
            .as_str()
            .inspect(|next| *cursor = (*next).to_owned());
        changes["has_more"] == false
    });
    text
}

#[track_caller]
pub fn assert_no_secret(text: &str, secrets: &[String], context: &str) {
    for secret in secrets {
        if let Some(index) = text.find(secret) {
            let excerpt = &text.as_bytes()[index.saturating_sub(200)..text.len().min(index + 200)];
            panic!(
                "{context} discloses {secret:?}: {}",
                String::from_utf8_lossy(excerpt)
            );
        }
    }
}

#[test]
fn no_route_discloses_anything_outside_the_scope() {
    let (cluster, unlimited) = start_basin();
    let token = issue_token(&cluster, &["--name", "ranch", "--attribute", "owner:ranch"]);
    let site_token = issue_token(
        &cluster,
        &["--name", "counsel", "--site", "old-name", "--site", "ditch"],
    );
    wait_for_rows(&cluster, &unlimited, 30);
    let mut cursor = String::new();
    let mut feed = follow_feed(&cluster, &token, &mut cursor);
    write_sensors(&cluster, SENSORS_AFTER);
    run_line(&cluster, "add --sensors-file sensors.csv --update --yes");
    write_sensors(&cluster, "renamed,new-name,40.5,-74.5,flow,l/s,ranch");
    run_line(
        &cluster,
        "add --sensors-file sensors.csv --update --correct-past --yes",
    );
    write_sensors(
        &cluster,
        "zenith-heir,old-name,61.2345,-74.5,flow,l/s,zenith",
    );
    run_line(&cluster, "add --sensors-file sensors.csv");
    let registry = cluster.open_deployment().load_registry().unwrap();
    let (change_ms, _) = registry
        .list_sensor_versions(registry.find_sensor("sold").unwrap())
        .last()
        .unwrap();
    wait_until("the amendments apply", || {
        pastnet_deployment::time::get_wall_time_ms() > change_ms + 3000
    });
    replay_value(&cluster, &["arriving", "renamed"], OWN_VALUE);
    replay_value(&cluster, &["leaving", "sold", "zenith-heir"], FOREIGN_VALUE);
    run_line(
        &cluster,
        "annotate --site zenith-pump --variable flow --from 2020-01-01T00:00:00Z --to 2100-01-01T00:00:00Z --flag zenith-flag --reason zenith --yes",
    );
    run_line(
        &cluster,
        "declare --sensor zenith-meter --at now --reason zenith-theft --yes",
    );
    run_line(
        &cluster,
        "declare --sensor leaving --at now --reason zenith-field-flooded --yes",
    );
    let all_rows = wait_for_rows(&cluster, &unlimited, 55);
    let own_rows = Vec::from_iter(all_rows.iter().filter(|row| row["value"] == 1.5).cloned());
    assert_eq!(wait_for_rows(&cluster, &token, 30), own_rows);
    let sensors = list_members(&wait_for_rows(&cluster, &site_token, 15), "/sensor");
    assert_eq!(
        sensors.iter().filter(|name| **name == "renamed").count(),
        10
    );

    let mut secrets = Vec::from(SECRETS.map(String::from));
    secrets.push(cluster.get_path("").display().to_string());
    secrets.extend(
        registry
            .list_stations()
            .flat_map(|station| station.backhaul_addresses.clone()),
    );
    let document = send_with_token(&cluster, &token, "/openapi.json").parse_json();
    let paths = Vec::from_iter(document["paths"].as_object().unwrap().keys());
    let fill_target = |template: &str, (sensor, site): (&str, &str)| {
        let rows = Vec::from_iter(
            all_rows
                .iter()
                .filter(|row| row["sensor"] == sensor.replace("absent", "zenith")),
        );
        let format_key = |row: &Value| {
            format!(
                "index={}&timestamp={}",
                row["index"],
                row["timestamp"].as_str().unwrap()
            )
        };
        (template.replace("{sensor}", sensor).replace("{site}", site))
            .replace("{first}", &format_key(rows[0]))
            .replace("{last}", &format_key(rows[rows.len() - 1]))
            .replace("{day}", &all_rows[0]["timestamp"].as_str().unwrap()[..10])
    };
    // Returns the paths that have answered with status 200.
    let walk_routes = |token: &str, subjects: &[(&str, &str)]| {
        let mut served_paths = BTreeSet::new();
        for (path, template) in paths
            .iter()
            .flat_map(|path| list_targets(path).into_iter().map(move |it| (path, it)))
        {
            let (mut answers, mut targets) = (Vec::new(), BTreeSet::new());
            for &(sensor, site) in subjects {
                let target = fill_target(&template, (sensor, site));
                if targets.insert(target.clone()) {
                    let response = send_with_token(&cluster, token, &target);
                    // An error may repeat the name that the request has.
                    let hide_request =
                        |text: String| match sensor.ends_with("-meter") && response.status != 200 {
                            true => text.replace(sensor, "SENSOR").replace(site, "SITE"),
                            false => text,
                        };
                    assert_no_secret(&hide_request(decode_response(&response)), &secrets, &target);
                    assert!(
                        !UNLIMITED_PATHS.contains(&path.as_str()) || response.status == 403,
                        "{target}"
                    );
                    served_paths.extend((response.status == 200).then_some(path.as_str()));
                    // The feed's times and cursor differ between any two requests.
                    let has_times = response.status == 200 && path.ends_with("changes");
                    answers.push((
                        response.status,
                        (!has_times).then(|| hide_request(response.body.clone())),
                    ));
                }
            }
            if let [.., foreign, unknown] = &answers[..]
                && !template.contains("parquet")
                && !template.contains("export")
            {
                assert_eq!(foreign, unknown, "{template}");
            }
        }
        served_paths
    };
    let served_paths = walk_routes(&token, &SUBJECTS);
    assert_eq!(
        served_paths.len() + UNLIMITED_PATHS.len(),
        paths.len(),
        "{served_paths:?}"
    );
    feed += &follow_feed(&cluster, &token, &mut cursor);
    assert!(feed.contains("spring") && feed.contains("new-name"));
    assert_no_secret(&feed, &secrets, "the feed");

    // The search finds each secret where it is permitted, also in the decoded formats.
    for (target, expected) in [
        (
            "/api/v1/map",
            &[SECRETS[0], SECRETS[1], SECRETS[3], SECRETS[4]][..],
        ),
        (
            "/api/v1/readings?variable=flow&format=parquet",
            &[SECRETS[0], SECRETS[2]],
        ),
        ("/api/v1/exhibit?site=ditch", &[SECRETS[0], SECRETS[3]]),
    ] {
        let text = decode_response(&send_with_token(&cluster, &unlimited, target));
        assert!(
            expected.iter().all(|secret| text.contains(secret)),
            "{target}: {text}"
        );
    }
    let fetch_json = |target: &str| send_with_token(&cluster, &token, target).parse_json();
    for (set, expected) in [
        ("Things", 5),
        ("Sensors", 5),
        ("ObservedProperties", 1),
        ("Observations", 30),
    ] {
        assert_eq!(
            fetch_json(&format!("/sta/v1.1/{set}?$count=true"))["@iot.count"],
            expected,
            "{set}"
        );
    }
    assert_eq!(fetch_json("/api/v1/map")["sensor_count"], 3);
    for target in [
        "totals?site=well&variable=flow",
        "exhibit?site=ditch",
        "records?sensor=arriving",
    ] {
        assert_eq!(
            fetch_json(&format!("/api/v1/{target}"))["error"]["code"],
            "outside_scope",
            "{target}"
        );
    }
    let end = pastnet_client::rows::format_timestamp(change_ms - 1000);
    for site in ["well", "ditch"] {
        let target = format!("/api/v1/totals?site={site}&variable=flow&to={end}");
        let [own, expected] =
            [&token, &unlimited].map(|token| send_with_token(&cluster, token, &target));
        assert_eq!((own.status, own.body), (200, expected.body));
    }
    let exhibit = send_with_token(&cluster, &token, "/api/v1/exhibit?site=weir&total=flow");
    std::fs::write(cluster.get_path("weir.zip"), exhibit.body_bytes).unwrap();
    run_line(
        &cluster,
        &format!("verify weir.zip --root {}", registry.fingerprint()),
    );
    send_with_token(&cluster, &unlimited, "/api/v1/exhibit?sensor=zenith-meter");
    let list = pastnet_exhibit::ExhibitList::new(
        &cluster.open_deployment().get_gateway_directory(),
        cluster.open_deployment().get_directory(),
    );
    let entries = list.list_entries().unwrap();
    let statuses = BTreeSet::from_iter(entries.iter().map(|entry| {
        let response = send_with_token(
            &cluster,
            &token,
            &format!("/api/v1/records?exhibit={}", entry.id),
        );
        assert_no_secret(&response.body, &secrets, &entry.id);
        (entry.sensors[0].name.as_str(), response.status)
    }));
    assert_eq!(
        statuses,
        [
            ("leaving", 404),
            ("own", 200),
            ("renamed", 200),
            ("zenith-meter", 404)
        ]
        .into()
    );

    // A correction takes rows from the scope, and a copy of the feed must lose them.
    write_sensors(&cluster, "own,weir,40.5,-74.5,flow,l/s,zenith");
    run_line(
        &cluster,
        "add --sensors-file sensors.csv --update --correct-past --yes",
    );
    wait_for_rows(&cluster, &token, 25);
    let feed = follow_feed(&cluster, &token, &mut cursor);
    assert!(
        feed.contains(r#"{"sensor":"own","from":"1970-01-01T00:00:00.000Z","to":null}"#),
        "{feed}"
    );
    assert_no_secret(&feed, &secrets, "the feed");

    // Declarations and errors of stations have their names and addresses.
    run_line(
        &cluster,
        "declare --station mast-6 --at now --reason mast-6-stolen --yes",
    );
    wait_until("the station's declaration", || {
        fetch_json("/api/v1/declarations")["items"][0].is_object()
    });
    let declarations = fetch_json("/api/v1/declarations").to_string()
        + &follow_feed(&cluster, &token, &mut cursor);
    assert_no_secret(&declarations, &secrets, "the declarations");
    (0..3).for_each(|index| cluster.kill_station(&format!("mast-{index}")));
    wait_until("the cell has no quorum", || {
        fetch_json("/api/v1/map")["state"] == "unavailable"
    });
    std::thread::scope(|threads| {
        for target in paths
            .iter()
            .map(|path| fill_target(&list_targets(path)[0], SUBJECTS[4]))
        {
            let (cluster, token, secrets) = (&cluster, &token, &secrets);
            threads.spawn(move || {
                assert_no_secret(
                    &decode_response(&send_with_token(cluster, token, &target)),
                    secrets,
                    &target,
                )
            });
        }
    });
}
