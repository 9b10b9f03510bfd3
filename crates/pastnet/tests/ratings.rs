//! Ratings, shifts and annotations, through the commands and on real processes.

mod common;

use std::collections::BTreeSet;
use std::fs;

use common::{Cluster, parse_json_lines};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{ChangeBuilder, DeploymentEditor};
use pastnet_evidence::{RecordBody, SeriesEffect, SeriesEntry};

const RANGE: &str = "--from 2020-01-01T00:00:00Z --to 2099-01-01T00:00:00Z";

fn split_words(command: &str) -> Vec<&str> {
    command.split(' ').collect()
}

fn start_cluster() -> Cluster {
    let cluster = Cluster::create_empty();
    for (name, text) in [
        (
            "sensors.csv",
            "id,site,variables,units,sample period,audible stations\na,weir,stage,ft,200ms,station-0",
        ),
        ("stage.csv", "stage\n1.0\n2.0\n9.0\n"),
        ("rating.csv", "Stage,Discharge\n0,0\n4,40\n"),
    ] {
        fs::write(cluster.get_path(name), text).unwrap();
    }
    cluster.run_ok(&split_words(
        "init --stations 7 --sensors-file sensors.csv --testimony-interval 500ms",
    ));
    cluster.start_stations();
    cluster.run_ok(&split_words("replay stage.csv --sensor a --column stage"));
    cluster
}

/// Signs the record of `command`, and returns its id.
fn sign_record(cluster: &Cluster, command: &str) -> String {
    let output = cluster.run_ok(&split_words(&format!("{command} --reason survey --yes")));
    output.lines().last().unwrap_or_default().to_owned()
}

/// Returns `value,qualifier,corrected_value` of each row of `variable`.
fn query_values(cluster: &Cluster, variable: &str) -> Vec<String> {
    let output = cluster.run_ok(&["query", "--site", "weir", "--variable", variable]);
    let select_columns = |line: &str| {
        let cells = Vec::from_iter(line.split(','));
        assert_eq!(cells[7], "verified");
        [cells[5], cells[12], cells[13]].join(",")
    };
    output.lines().skip(1).map(select_columns).collect()
}

fn render_details(cluster: &Cluster, exhibit: &str) -> String {
    let root = cluster.open_deployment().get_root_fingerprint();
    pastnet_verify::render_details(&cluster.get_path(exhibit), root).unwrap()
}

#[test]
fn records_change_derived_and_corrected_values_until_they_are_withdrawn() {
    let cluster = start_cluster();
    let stage = format!("--site weir --variable stage {RANGE}");
    let rating = sign_record(
        &cluster,
        &format!("rating add {stage} --file rating.csv --unit cfs"),
    );
    assert_eq!(
        query_values(&cluster, "discharge"),
        ["10,,10", "20,,20", ",outside_rating,"]
    );

    let shift = sign_record(&cluster, &format!("rating shift {stage} --shift -0.5"));
    let table = "Site,Variable,From,To,Offset,Flag,Reason\n\
                 weir,stage,2020-01-01T00:00:00Z,2099-01-01T00:00:00Z,1,drift,survey";
    fs::write(cluster.get_path("annotations.csv"), table).unwrap();
    let annotate = split_words("annotate --file annotations.csv --yes");
    assert_eq!(cluster.run_ok(&annotate).lines().count(), 2);
    assert_eq!(
        cluster.run_ok(&annotate),
        "",
        "a repeated offset must not add up"
    );
    assert_eq!(query_values(&cluster, "stage")[0], "1.0,offset;drift,2.0");
    assert_eq!(
        query_values(&cluster, "discharge")[0],
        "5,offset;shifted;drift,15"
    );

    // A new device continues with the site's records, and a withdrawal reaches both devices.
    cluster.run_ok(&split_words("replace-sensor --id a --new-id b"));
    cluster.run_ok(&split_words("replay stage.csv --sensor b --column stage"));
    assert_eq!(
        query_values(&cluster, "discharge")[3],
        "5,offset;shifted;drift,15"
    );
    sign_record(&cluster, &format!("withdraw {shift}"));
    let values = query_values(&cluster, "discharge");
    assert_eq!([&values[0], &values[3]], ["10,offset;drift,20"; 2]);
    let withdraw = format!("withdraw {shift} --reason again --yes");
    assert!(
        cluster
            .run_failing(&split_words(&withdraw))
            .contains("not in force")
    );

    let log = cluster.run_ok(&split_words("log --site weir --json"));
    let mut records = parse_json_lines(log.as_bytes());
    records.retain(|record| record["state"] == "withdrawn");
    let effects = records
        .iter()
        .map(|record| record["series"]["effect"].to_string());
    assert_eq!(Vec::from_iter(effects), [r#"{"shift":"-0.5"}"#]);
    let (rows, _) = cluster.query_rows(&split_words("--sensor a --variable discharge"));
    let ids = BTreeSet::from_iter(rows.iter().map(|row| row["rating"].as_str().unwrap()));
    assert_eq!(ids, BTreeSet::from([rating.as_str()]));

    sign_record(&cluster, &format!("annotate {stage} --exclude"));
    assert_eq!(
        query_values(&cluster, "stage")[0],
        "1.0,excluded;offset;drift,"
    );
}

#[test]
fn report_prints_the_start_of_an_old_record_in_its_time_zone() {
    let cluster = start_cluster();
    let annotate = format!("annotate --site weir --variable stage {RANGE} --exclude");
    sign_record(&cluster, &annotate);
    cluster.run_ok(&split_words(
        "exhibit --site weir --time-zone America/Denver --output exhibit",
    ));
    let report = render_details(&cluster, "exhibit");
    assert!(report.contains("2019-12-31 17:00:00 UTC-07:00"), "{report}");
}

#[test]
fn superseded_rating_can_be_added_again() {
    let cluster = start_cluster();
    let formula = "--exponent 1 --max-stage 9 --unit cfs --coefficient";
    for coefficient in [2, 3, 2] {
        let command =
            format!("rating add --site weir --variable stage {RANGE} {formula} {coefficient}");
        sign_record(&cluster, &command);
        assert_eq!(
            query_values(&cluster, "discharge")[0],
            format!("{coefficient},,{coefficient}")
        );
    }
}

#[test]
fn voided_record_does_not_survive_on_a_replacement_device() {
    let cluster = start_cluster();
    cluster.run_ok(&split_words(
        "key issue --role operator --name stolen --output stolen.key",
    ));
    let annotate =
        format!("annotate --site weir --variable stage {RANGE} --offset 1 --reason drift --yes");
    let mut command = cluster.build_command(&split_words(&annotate));
    assert!(
        command
            .env("PASTNET_OPERATOR_KEY", "stolen.key")
            .status()
            .unwrap()
            .success()
    );
    cluster.run_ok(&split_words("replace-sensor --id a --new-id b"));
    cluster.run_ok(&split_words("replay stage.csv --sensor b --column stage"));
    assert_eq!(query_values(&cluster, "stage")[3], "1.0,offset,2.0");

    sign_record(
        &cluster,
        "key revoke --name stolen --void-from 2020-01-01T00:00:00Z",
    );
    let values = query_values(&cluster, "stage");
    assert_eq!([&values[0], &values[3]], ["1.0,,1.0"; 2]);
}

#[test]
fn unusable_record_is_refused_with_its_cause() {
    let cluster = start_cluster();
    let stage = format!("--site weir --variable stage {RANGE}");
    let formula = "--coefficient 4 --exponent 1.522 --unit cfs --max-stage";
    for (command, expected) in [
        (
            format!("annotate --site wier --variable stage {RANGE} --exclude"),
            "not in the registry",
        ),
        (
            format!("annotate --site weir --variable level {RANGE} --exclude"),
            "it has {\"stage\"}",
        ),
        (
            "annotate --site weir --variable stage --from now --exclude".to_owned(),
            "--to",
        ),
        (format!("annotate {stage} --flag excluded"), "excluded"),
        (
            format!("rating shift {stage} --shift 1"),
            "add the rating first",
        ),
        (format!("rating add {stage} --file rating.csv"), "unit"),
        (format!("rating add {stage} {formula} 0"), "max_stage is 0"),
        (
            format!("rating add {stage} {formula} 2 --stage-unit psi"),
            "does not convert",
        ),
        (
            format!("rating add {stage} {formula} 2 --derived-variable stage"),
            "--derived-variable",
        ),
    ] {
        let error = cluster.run_failing(&split_words(&format!("{command} --reason survey --yes")));
        assert!(error.contains(expected), "{command}: {error}");
    }
    assert_eq!(cluster.run_ok(&split_words("log --site weir")), "");
}

#[test]
fn annotation_table_cannot_contain_now() {
    let cluster = start_cluster();
    for range in ["2020-01-01T00:00:00Z,now", "NOW,2099-01-01T00:00:00Z"] {
        let table = format!("site,variable,from,to,offset,reason\nweir,stage,{range},1,drift\n");
        fs::write(cluster.get_path("annotations.csv"), table).unwrap();
        let error = cluster.run_failing(&split_words("annotate --file annotations.csv --yes"));
        assert!(
            error.contains("line 2") && error.contains("`now`"),
            "{error}"
        );
    }
    assert_eq!(cluster.run_ok(&split_words("log --site weir")), "");
}

#[test]
fn query_warns_of_csv_in_a_file_with_another_extension() {
    let cluster = start_cluster();
    for (arguments, expects_warning) in [
        ("rows.xlsx", true),
        ("rows.json", true),
        ("rows.CSV", false),
        ("rows", false),
        ("chosen.json --format csv", false),
    ] {
        let output =
            cluster.run_command(&split_words(&format!("query --all --output {arguments}")));
        let notes = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{notes}");
        assert_eq!(
            notes.contains("is written as CSV"),
            expects_warning,
            "{arguments}"
        );
        let path = cluster.get_path(split_words(arguments)[0]);
        assert!(fs::read_to_string(path).unwrap().starts_with("site,"));
    }
}

#[test]
fn range_in_the_future_is_not_called_known() {
    let cluster = start_cluster();
    let formula = "--exponent 1 --max-stage 9 --unit cfs --coefficient 2";
    sign_record(
        &cluster,
        &format!("rating add --site weir --variable stage {RANGE} {formula}"),
    );
    let range = "--from 2098-01-01T12:00:00Z --to 2098-02-01T00:00:00Z";
    let output = cluster.run_command(&split_words(&format!(
        "total --site weir --variable discharge {range}"
    )));
    let notes = String::from_utf8(output.stderr).unwrap();
    assert!(
        notes.contains("known only until") && !notes.contains("2098"),
        "{notes}"
    );

    cluster.run_ok(&split_words(&format!(
        "exhibit --site weir --total discharge {range} --output future"
    )));
    let report = render_details(&cluster, "future");
    assert!(!report.contains("until <time datetime=\"2098"));
    let report = fs::read_to_string(cluster.get_path("future/report.html")).unwrap();
    assert!(report.contains("Z</td><td>no time</td>"), "{report}");
    assert!(!report.contains("Z</td><td>2098"), "{report}");
    let root = cluster.open_deployment().get_root_fingerprint();
    let error = cluster.run_failing(&split_words(&format!(
        "verify future --root {root} {range}"
    )));
    assert!(error.contains("no part of it is complete"), "{error}");
}

#[test]
fn record_of_a_site_in_two_cells_counts_once_and_reaches_an_old_registry() {
    let cluster = Cluster::create_empty();
    let write_file = |name, text: &str| fs::write(cluster.get_path(name), text).unwrap();
    write_file(
        "sensors.csv",
        "id,site,variables,units\na,weir,stage,ft\nb,depot,stage,ft\n",
    );
    write_file("moved.csv", "id,site\nb,weir\n");
    write_file("stage.csv", "stage\n1.0\n");
    cluster.run_ok(&split_words(
        "init --stations 14 --sensors-file sensors.csv --testimony-interval 500ms",
    ));
    cluster.start_stations();
    let registry = cluster.open_deployment().load_registry().unwrap();
    let cells = ["a", "b"].map(|name| registry.find_sensor(name).unwrap().cell());
    assert_ne!(cells[0], cells[1]);
    let registry_path = cluster.get_path("deployment/registry");
    let old_registry = fs::read(&registry_path).unwrap();
    cluster.run_ok(&split_words("add --sensors-file moved.csv --update --yes"));
    for sensor in ["a", "b"] {
        cluster.run_ok(&[
            "replay",
            "stage.csv",
            "--sensor",
            sensor,
            "--column",
            "stage",
        ]);
    }

    // Each submission has one more offset, which is one record for both cells.
    let mut table = "Site,Variable,From,To,Offset,Reason\n".to_owned();
    for (offset, expected) in [(1, None), (2, Some("1 had already been added."))] {
        table += &format!("weir,stage,2020-01-01T00:00:00Z,2099-01-01T00:00:00Z,{offset},survey\n");
        write_file("annotations.csv", &table);
        fs::write(&registry_path, &old_registry).unwrap();
        let output = cluster.run_command(&split_words("annotate --file annotations.csv --yes"));
        let notes = String::from_utf8(output.stderr).unwrap();
        assert_eq!(
            String::from_utf8(output.stdout).unwrap().lines().count(),
            1,
            "{notes}"
        );
        assert_eq!(
            notes.lines().find(|line| line.contains("already")),
            expected
        );
    }
    fs::write(&registry_path, &old_registry).unwrap();
    assert_eq!(query_values(&cluster, "stage"), ["1.0,offset,4.0"; 2]);

    // The later cell stores the records. An exhibit of the other device has a page of that cell.
    let (linked, home_cell) = if cells[0] < cells[1] {
        ("a", cells[1])
    } else {
        ("b", cells[0])
    };
    fs::write(&registry_path, &old_registry).unwrap();
    let root = registry.fingerprint().to_string();
    cluster.run_ok(&["exhibit", "--sensor", linked, "--output", "exhibit"]);
    cluster.run_ok(&split_words("records exhibit --output records.json"));
    cluster.run_ok(&[
        "verify",
        "exhibit",
        "--root",
        &root,
        "--records",
        "records.json",
    ]);
    let read_file =
        |name: &str| fs::read_to_string(cluster.get_path("exhibit").join(name)).unwrap();
    assert!(read_file("readings.csv").contains(",offset,4.0,"));
    assert!(read_file("exhibit.json").contains("summaries"));

    // Without that cell the verdict is the same, and the command says that a value can be outdated.
    for member in registry.get_members(home_cell).unwrap() {
        cluster.kill_station(&registry.get_station(member.station).unwrap().name);
    }
    let (rows, is_success) = cluster.query_rows(&["--sensor", linked]);
    assert_eq!(
        (rows[0]["verdict"].as_str(), is_success),
        (Some("verified"), false)
    );
}

#[test]
fn exhibit_of_a_site_ends_where_its_device_left() {
    let cluster = start_cluster();
    fs::write(cluster.get_path("moved.csv"), "id,site\na,ditch\n").unwrap();
    cluster.run_ok(&split_words("add --sensors-file moved.csv --update --yes"));
    cluster.run_ok(&split_words(
        "replay stage.csv --sensor a --column stage --yes",
    ));
    let root = cluster.get_status()["root_fingerprint"]
        .as_str()
        .unwrap()
        .to_owned();
    for site in ["weir", "ditch"] {
        cluster.run_ok(&["exhibit", "--site", site, "--output", site]);
        cluster.run_ok(&["verify", site, "--root", &root, "--site", site]);
        let rows = fs::read_to_string(cluster.get_path(site).join("readings.csv")).unwrap();
        let sites = rows
            .lines()
            .skip(1)
            .map(|line| line.split(',').next().unwrap());
        assert_eq!(Vec::from_iter(sites), [site; 3]);
    }
}

/// Adds a rating that doubles the stage at site `weir`, and returns its id.
fn add_doubling_rating(cluster: &Cluster) -> String {
    let formula = "--exponent 1 --max-stage 9 --unit cfs --coefficient 2";
    sign_record(
        cluster,
        &format!("rating add --site weir --variable stage {RANGE} {formula}"),
    )
}

#[test]
fn corrections_keep_a_rating_or_are_refused() {
    let cluster = start_cluster();
    let rating = add_doubling_rating(&cluster);
    let correct = "add --sensors-file typo.csv --update --correct-past --yes";
    fs::write(
        cluster.get_path("typo.csv"),
        "id,variables,units\na,stage,m\n",
    )
    .unwrap();
    let error = cluster.run_failing(&split_words(correct));
    assert!(error.contains("has stages in \"ft\""), "{error}");

    fs::write(
        cluster.get_path("typo.csv"),
        "id,variables,units\na,level,ft\n",
    )
    .unwrap();
    cluster.run_ok(&split_words(correct));
    assert_eq!(query_values(&cluster, "discharge")[0], "2,,2");

    let (rows, _) = cluster.query_rows(&split_words("--sensor a --variable discharge"));
    assert_eq!(rows[0]["rating"], rating);
    sign_record(&cluster, &format!("withdraw {rating}"));
    let (rows, _) = cluster.query_rows(&split_words("--sensor a"));
    assert!(rows.iter().all(|row| row["variable"] == "level"));
}

#[test]
fn queued_offset_reaches_a_device_that_was_added_meanwhile() {
    let cluster = start_cluster();
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    cluster.run_ok(&split_words("replace-sensor --id a --new-id b"));
    cluster.run_ok(&split_words("replay stage.csv --sensor b --column stage"));

    // A machine that does not know device b signs an offset.
    let (coverage, key) = (
        deployment.load_coverage().unwrap(),
        deployment.load_operator_key().unwrap(),
    );
    let mut builder = ChangeBuilder::new(registry, coverage, key, get_wall_time_ms());
    let entry = SeriesEntry {
        site: "weir".to_owned(),
        variable: "stage".to_owned(),
        from_ms: 0,
        to_ms: None,
        effect: SeriesEffect::Offset("1".parse().unwrap()),
        reason: "drift".to_owned(),
    };
    builder.add_series_entries(&[entry]).unwrap();
    (DeploymentEditor::open(&deployment)
        .unwrap()
        .commit(&builder.finish()))
    .unwrap();
    cluster.run_ok(&["publish"]);
    let values = query_values(&cluster, "stage");
    assert_eq!([&values[0], &values[3]], ["1.0,offset,2.0"; 2]);
}

#[test]
fn continuation_never_applies_a_shift_to_a_rating_that_has_ended_it() {
    let cluster = start_cluster();
    let stage = "--site weir --variable stage";
    let rating = format!("rating add {stage} --file rating.csv --unit cfs");
    let spill = format!("{rating} --derived-variable spill");
    let range = "--from 2023-01-01T00:00:00Z --to 2023-02-01T00:00:00Z";
    for command in [
        format!("{rating} --from 2020-01-01T00:00:00Z"),
        format!("rating shift {stage} --shift 1 --from 2021-01-01T00:00:00Z"),
        format!("{spill} --from 2022-01-01T00:00:00Z"),
    ] {
        sign_record(&cluster, &command);
    }
    let query_both = || ["discharge", "spill"].map(|it| query_values(&cluster, it)[0].clone());
    let expected = ["20,shifted,20", "10,,10"];
    assert_eq!(query_both(), expected);
    for command in [
        format!("rating shift {stage} --shift 2 {range}"),
        format!(
            "rating shift {stage} --shift 2 --from 2021-06-01T00:00:00Z --to 2022-01-01T00:00:00Z"
        ),
        format!("{rating} {range}"),
    ] {
        let error = cluster.run_failing(&split_words(&format!("{command} --reason ice --yes")));
        assert!(
            error.contains("would then also apply to the later rating"),
            "{error}"
        );
    }
    sign_record(&cluster, &format!("{spill} {range}"));
    assert_eq!(query_both(), expected);
}

/// Signs an exclusion at `site` as release 0.6.0 did, which no output can withhold. Its reason names `site`.
fn sign_exclusion_without_digest(cluster: &Cluster, site: &str) {
    let deployment = cluster.open_deployment();
    let mut registry = deployment.load_registry().unwrap();
    let (key, now_ms) = (deployment.load_operator_key().unwrap(), get_wall_time_ms());
    let coverage = deployment.load_optional_coverage(&registry).unwrap();
    let mut builder = ChangeBuilder::new(registry.clone(), coverage, key.clone(), now_ms);
    let entry = SeriesEntry {
        site: site.to_owned(),
        variable: "stage".to_owned(),
        from_ms: 0,
        to_ms: Some(now_ms + 3_600_000),
        effect: SeriesEffect::Exclude,
        reason: format!("survey of {site}"),
    };
    builder.add_series_entries(&[entry]).unwrap();
    let mut change = builder.finish();
    for record in &mut change.records {
        if let RecordBody::SiteSeries(mut body) = record.get_body().clone() {
            body.site_digest = None;
            let body = RecordBody::SiteSeries(body);
            *record = (key.sign_record(&registry.fingerprint(), now_ms, body)).unwrap();
        }
    }
    registry.insert_all(change.records.clone()).unwrap();
    change.registry = registry;
    (DeploymentEditor::open(&deployment).unwrap().commit(&change)).unwrap();
    cluster.run_ok(&["publish"]);
}

#[test]
fn records_after_a_backdated_move_have_nothing_of_the_other_site() {
    let cluster = start_cluster();
    let add_sensor = |table: &str, options: &[&str]| {
        fs::write(cluster.get_path("change.csv"), table).unwrap();
        cluster.run_ok(&[&["add", "--sensors-file=change.csv", "--yes"], options].concat());
    };
    add_sensor(
        "id,site,variables,units,parallel meter\nranch-well,ranch,stage,ft,yes",
        &[],
    );
    sign_record(
        &cluster,
        &format!("annotate --site ranch --variable stage {RANGE} --flag ranch-flag"),
    );
    sign_exclusion_without_digest(&cluster, "weir");
    cluster.run_ok(&split_words("exhibit --site weir --output exhibit"));

    // Release 0.6.0 listed an exhibit without its sites.
    let list = pastnet_exhibit::ExhibitList::new(
        &cluster.get_path("deployment"),
        &cluster.get_path("none"),
    );
    let id = list.list_entries().unwrap().remove(0).id;
    let path = cluster.get_path(&format!("deployment/exhibits/{id}.json"));
    let mut entry: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    entry.as_object_mut().unwrap().remove("site_ids").unwrap();
    fs::write(path, entry.to_string()).unwrap();

    let rows = cluster.query_rows(&["--site", "weir"]).0;
    let from = format!("--from={}", rows[2]["timestamp"].as_str().unwrap());
    let options = [
        "--update",
        "--correct-past",
        &from,
        "--keep-records",
        "--reason=moved",
    ];
    add_sensor("id,site,parallel meter\na,ranch,yes", &options);
    for (selection, own, foreign) in [
        (id.as_str(), "survey of weir", "ranch-flag"),
        ("--sensor=ranch-well", "ranch-flag", "survey of weir"),
    ] {
        let records = cluster.run_ok(&["records", selection]);
        assert!(
            records.contains(own) && !records.contains(foreign),
            "{records}"
        );
    }
}

#[test]
fn meter_change_of_parallel_meters_names_one_device() {
    let cluster = Cluster::create_empty();
    let table = "id,site,variables,units,parallel meter\nnorth,pump,volume,m3,yes\nsouth,pump,volume,m3,yes";
    fs::write(cluster.get_path("sensors.csv"), table).unwrap();
    cluster.run_ok(&split_words("init --stations 7 --sensors-file sensors.csv"));
    cluster.start_stations();
    let change =
        "annotate --site pump --variable volume --from now --meter-change --last 9 --first 0";
    for (option, expected) in [
        ("", "with --sensor"),
        (" --sensor west", "does not have the variable"),
    ] {
        let error = cluster.run_failing(&split_words(&format!(
            "{change}{option} --reason survey --yes"
        )));
        assert!(error.contains(expected), "{error}");
    }
    sign_record(&cluster, &format!("{change} --sensor north"));
    let registry = cluster.open_deployment().load_registry().unwrap();
    let count_records = |name| {
        registry
            .list_series_history(registry.find_sensor(name).unwrap())
            .len()
    };
    assert_eq!(["north", "south"].map(count_records), [1, 0]);
}

#[test]
fn uncertified_local_operator_key_does_not_block_a_revocation() {
    let cluster = start_cluster();
    cluster.run_ok(&split_words(
        "key issue --role operator --name stolen --output stolen.key",
    ));
    let run_with_key = |line: &str, key_file: &str| {
        let line = format!("{line} --reason test --yes");
        let mut command = cluster.build_command(&split_words(&line));
        let output = command.env("PASTNET_OPERATOR_KEY", key_file).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let annotation = format!("annotate --site weir --variable stage {RANGE} --offset 1");
    let id = sign_record(&cluster, &annotation);
    run_with_key(&format!("withdraw {id}"), "stolen.key");
    cluster.run_ok(&split_words("replace-sensor --id a --new-id b"));
    cluster.run_ok(&split_words("replay stage.csv --sensor b --column stage"));
    run_with_key(
        "key revoke --name stolen --void-from 2020-01-01T00:00:00Z",
        "deployment/reader.key",
    );
    let values = query_values(&cluster, "stage");
    assert_eq!([&values[0], &values[3]], ["1.0,offset,2.0"; 2]);
}

#[test]
fn temporary_rating_or_shift_leaves_later_rows_and_exhibits_as_they_are() {
    let cluster = start_cluster();
    let stage = "--site weir --variable stage";
    let format_day = |day: u32| format!("2022-06-{day:02}T00:00:00Z");
    let format_range = |from, to| format!("--from {} --to {}", format_day(from), format_day(to));
    let rating = format!("rating add {stage} --file rating.csv --unit cfs");
    sign_record(&cluster, &format!("{rating} --from 2020-01-01T00:00:00Z"));
    let shift = sign_record(
        &cluster,
        &format!("rating shift {stage} --shift 1 --from 2021-01-01T00:00:00Z"),
    );
    let expected = query_values(&cluster, "discharge");
    assert_eq!(expected[0], "20,shifted,20");
    cluster.run_ok(&split_words(
        "exhibit --site weir --from 2023-01-01T00:00:00Z --output exhibit",
    ));
    let read_messages = |command: String| {
        let output = cluster.run_command(&split_words(&format!("{command} --reason ice --yes")));
        (
            output.status.success(),
            String::from_utf8(output.stderr).unwrap(),
        )
    };
    for (command, continuation_count) in [
        (
            format!("rating shift {stage} --shift 2 {}", format_range(5, 6)),
            1,
        ),
        (format!("{rating} {}", format_range(10, 12)), 2),
    ] {
        let (is_signed, messages) = read_messages(command);
        assert!(is_signed, "{messages}");
        assert_eq!(query_values(&cluster, "discharge"), expected);
        assert_eq!(
            messages.matches("Also signed").count(),
            continuation_count,
            "{messages}"
        );
        assert!(messages.contains("now ends record"), "{messages}");
        assert!(
            messages.contains("No listed exhibit is affected"),
            "{messages}"
        );
    }
    // The old shift would return on day 6, and would outlast its withdrawal.
    for command in [
        format!("rating shift {stage} --shift 3 {}", format_range(5, 8)),
        format!("withdraw {shift}"),
    ] {
        let (is_signed, messages) = read_messages(command);
        assert!(!is_signed && messages.contains("continues"), "{messages}");
    }
    let root = cluster.open_deployment().get_root_fingerprint();
    let verify = format!("verify exhibit --root {root} --records records.json");
    cluster.run_ok(&split_words("records exhibit --output records.json"));
    let findings = cluster.run_ok(&split_words(&verify));
    let as_of_line = findings
        .lines()
        .find(|it| it.starts_with("Newer records as of"));
    let time = as_of_line.unwrap().split(' ').next_back().unwrap();
    let conclusion = findings.lines().last().unwrap();
    assert!(
        conclusion.contains(&format!("Thefts and corrections were checked until {time}")),
        "{conclusion}"
    );

    // Withdrawing the last continuation leaves the exhibit's rows without a shift, outside every stated range.
    let log = parse_json_lines(
        cluster
            .run_ok(&split_words("log --site weir --json"))
            .as_bytes(),
    );
    let last = log
        .iter()
        .rfind(|it| it["series"]["effect"]["shift"] == "1");
    let (_, messages) = read_messages(format!(
        "withdraw {}",
        last.unwrap()["id"].as_str().unwrap()
    ));
    assert!(messages.contains("Affected exhibits"), "{messages}");
}

#[test]
fn edited_offset_is_not_added_to_the_old_one() {
    let cluster = start_cluster();
    let annotate = format!("annotate --site weir --variable stage {RANGE}");
    let old = sign_record(&cluster, &format!("{annotate} --offset 0.5"));
    let edited = format!("{annotate} --offset 0.05");
    let error = cluster.run_failing(&split_words(&format!("{edited} --reason survey --yes")));
    assert!(error.contains(&old[..12]), "{error}");
    sign_record(&cluster, &format!("withdraw {old}"));
    sign_record(&cluster, &edited);
    assert_eq!(query_values(&cluster, "stage")[0], "1.0,offset,1.05");
}
