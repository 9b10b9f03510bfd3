//! `init` and `add` with spreadsheets, reruns and bad input.

mod common;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use common::Cluster;
use pastnet_evidence::{Declaration, RecordBody, Subject};

/// Returns the contents of every file below `directory`, except those of an uncommitted transaction.
fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory).into_iter().flatten() {
        let path = entry.unwrap().path();
        if path
            .file_name()
            .unwrap()
            .as_encoded_bytes()
            .starts_with(b".")
        {
            continue;
        }
        assert_eq!(
            path.metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{} is not private",
            path.display()
        );
        if path.is_dir() {
            files.extend(read_tree(&path));
        } else {
            files.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    files
}

fn create_sensor_table(row_count: usize, replacements: &[(usize, &str)]) -> String {
    let mut table = "Asset tag,Y,X,Sample period\n".to_owned();
    for line in 2..row_count + 2 {
        match replacements.iter().find(|(bad_line, _)| *bad_line == line) {
            Some((_, row)) => writeln!(table, "{row}"),
            None => writeln!(
                table,
                "{line:08},44.{:03},-114.{:03},10s",
                line % 997,
                line % 991
            ),
        }
        .unwrap();
    }
    table
}

#[test]
fn dry_run_names_every_bad_row_of_a_large_table() {
    let bad_rows = [
        (2, ",44.1,-114.1,10s", "Asset tag"),
        (500, "00000003,44.1,-114.1,10s", "duplicate of line 3"),
        (7_001, "a,144.1,-114.1,10s", "\"Y\""),
        (12_345, "b,44.1,west,10s", "\"X\""),
        (20_000, "c,44.1,-114.1,10", "Sample period"),
        (33_333, "1.40812E+09,44.1,-114.1,10s", "Asset tag"),
        (40_001, "d,44,1,-114,1,10s", "6 fields"),
    ];
    let cluster = Cluster::create_empty();
    let path = cluster.get_path("sensors.csv");
    let arguments = [
        "init",
        "--stations",
        "14",
        "--sensors-file",
        "sensors.csv",
        "--id-column",
        "asset tag",
        "--latitude-column",
        "Y",
        "--longitude-column",
        "X",
    ];
    fs::write(
        &path,
        create_sensor_table(40_000, &bad_rows.map(|(line, row, _)| (line, row))),
    )
    .unwrap();
    for extra_arguments in [&["--dry-run"][..], &[]] {
        let error = cluster.run_failing(&[&arguments, extra_arguments].concat());
        let problems: Vec<&str> = error
            .lines()
            .filter_map(|line| line.strip_prefix("  line "))
            .collect();
        assert_eq!(problems.len(), bad_rows.len(), "{error}");
        for (problem, (line, _, expected)) in problems.iter().zip(bad_rows) {
            assert!(
                problem.starts_with(&line.to_string()) && problem.contains(expected),
                "{problem}"
            );
        }
    }
    fs::write(&path, create_sensor_table(40_000, &[])).unwrap();
    cluster.run_ok(&[&arguments[..], &["--dry-run"]].concat());
    assert!(!cluster.get_path("deployment").exists());

    cluster.run_ok(&arguments);
    let registry = cluster.open_deployment().load_registry().unwrap();
    assert_eq!(registry.list_sensors().count(), 40_000);
    assert!(registry.find_sensor("00000002").is_some() && registry.find_sensor("2").is_none());
}

#[test]
fn spreadsheet_dialects_give_the_same_sensors() {
    let tables = [
        "id,latitude,longitude\n007,44.5,-114.25\n\"a,b\",45,-114\n",
        "\u{feff}Wilderbeck sensors;;\r\n;;\r\nSensor ID;LAT;Long\r\n007;44,5;-114,25\r\n;;\r\na,b;45;-114\r\n",
        "# USGS\nagency_cd\tsite_no\tdec_lat_va\tdec_long_va\n5s\t15s\t16s\t16s\nUSGS\t007\t44.5\t-114.25\nUSGS\ta,b\t45\t-114\n",
    ];
    for table in tables {
        let cluster = Cluster::create_empty();
        fs::write(cluster.get_path("sensors.txt"), table).unwrap();
        cluster.run_ok(&["init", "--stations", "7", "--sensors-file", "sensors.txt"]);
        let registry = cluster.open_deployment().load_registry().unwrap();
        let sensors = registry.list_sensors().map(|(_, sensor)| {
            let coordinates = sensor.coordinates.unwrap();
            (
                sensor.name.as_str(),
                coordinates.latitude,
                coordinates.longitude,
            )
        });
        assert_eq!(
            sensors.collect::<Vec<_>>(),
            [("007", 44.5, -114.25), ("a,b", 45.0, -114.0)],
            "{table}"
        );
    }
}

#[test]
fn ambiguous_or_missing_columns_are_named() {
    let cluster = Cluster::create_empty();
    for (table, options, expected) in [
        (
            "id,sensor id\n1,2\n",
            &[][..],
            "choose one with --id-column",
        ),
        ("id,lat\n1,2\n", &[], "--longitude-column"),
        ("tag,depth\n1,2\n", &[], "--id-column"),
        (
            "id,depth\n1,2\n",
            &["--id-column", "tag"],
            "--id-column is \"tag\"",
        ),
        (
            "id,audible stations\n1,station-0;ridge\n",
            &[],
            "no station has the id \"ridge\"",
        ),
        (
            "id,variables,units\n1,stage;temperature,m\n",
            &[],
            "1 units for 2 variables",
        ),
    ] {
        fs::write(cluster.get_path("sensors.csv"), table).unwrap();
        let error = cluster.run_failing(
            &[
                &["init", "--stations", "7", "--sensors-file", "sensors.csv"],
                options,
            ]
            .concat(),
        );
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn killed_init_is_completed_by_a_rerun_without_changing_a_key() {
    let arguments = ["init", "--stations", "14", "--sensors", "2000"];
    for marker in [
        ".staging",
        ".staging/registry",
        ".committed",
        "reader.key",
        "deployment.toml",
    ] {
        let cluster = Cluster::create_empty();
        let directory = cluster.get_path("deployment");
        let mut process = cluster.spawn_command(&arguments);
        while !directory.join(marker).exists() && process.is_running() {
            std::thread::sleep(Duration::from_micros(100));
        }
        drop(process);
        let issued_files = read_tree(&directory);
        cluster.run_ok(&arguments);
        let files = read_tree(&directory);
        for (path, bytes) in &issued_files {
            assert!(
                files[path] == *bytes,
                "{} changed after a kill at {marker}",
                path.display()
            );
        }
        let deployment = cluster.open_deployment();
        deployment.load_root_key().unwrap();
        assert_eq!(
            deployment.load_registry().unwrap().list_sensors().count(),
            2000
        );
        assert_eq!(deployment.list_local_stations().unwrap().len(), 14);

        assert!(
            cluster
                .run_failing(&["init", "--stations", "7", "--sensors", "1"])
                .contains("other input")
        );
        assert!(read_tree(&directory) == files);
    }
}

#[test]
fn stations_with_hosts_become_bundles_that_are_moved_out() {
    let cluster = Cluster::create_empty();
    let rows: String = (1..=7)
        .map(|number| format!("../mast {number},192.0.2.{number}\n"))
        .collect();
    fs::write(
        cluster.get_path("stations.csv"),
        format!("station,host\n{rows}"),
    )
    .unwrap();
    cluster.run_ok(&["init", "--stations-file", "stations.csv", "--sensors", "3"]);
    let deployment = cluster.open_deployment();
    assert!(deployment.list_local_stations().unwrap().is_empty());
    let registry = deployment.load_registry().unwrap();
    let station = registry.list_stations().next().unwrap();
    assert_eq!(station.backhaul_addresses, ["192.0.2.1:7400"]);
    assert!(station.metrics_address.ip().is_loopback());

    let source = deployment
        .open_station("../mast 1")
        .unwrap()
        .get_directory()
        .to_owned();
    assert_eq!(
        source.parent().unwrap(),
        cluster.get_path("deployment/bundles")
    );
    let expected_contents: Vec<_> = read_tree(&source).into_values().collect();
    cluster.run_ok(&["export-station", "--id", "../mast 1", "--output", "bundle"]);
    let bundle = cluster.get_path("bundle");
    let (paths, contents): (Vec<_>, Vec<_>) = read_tree(&bundle).into_iter().unzip();
    let names: Vec<_> = paths
        .iter()
        .map(|path| path.strip_prefix(&bundle).unwrap().to_str().unwrap())
        .collect();
    assert_eq!(
        names,
        [
            "keys/registry",
            "keys/signer",
            "keys/slot-0-0-0",
            "station.toml",
            "transport.key"
        ]
    );
    assert!(contents == expected_contents && !source.exists());
}

#[test]
fn repeated_import_adds_only_new_rows() {
    let cluster = Cluster::initialize(7, 1, &[]);
    let import_table = |table: &str| {
        fs::write(cluster.get_path("sensors.csv"), table).unwrap();
        cluster
            .run_command(&["add", "--offline", "--sensors-file", "sensors.csv"])
            .status
            .success()
    };
    let list_ids = || {
        let rows = cluster.open_deployment().load_queued_rows().unwrap();
        Vec::from_iter(rows.into_iter().map(|row| row.sensor.name))
    };
    assert!(import_table("id,site\nb,weir\n"));
    assert!(import_table("id,site\na,well\nb,weir\n"));
    assert_eq!(list_ids(), ["b", "a"]);
    assert!(!import_table("id,site\nb,bridge\nc,ford\n"));
    assert_eq!(list_ids(), ["b", "a"]);
}

#[test]
fn add_refuses_an_id_that_looks_like_an_existing_one() {
    let cluster = Cluster::create_empty();
    cluster.run_ok(&["init", "--stations", "7", "--sensors", "1"]);
    fs::write(cluster.get_path("sensors.csv"), "id\nsensor\u{2011}0\n").unwrap();
    let error = cluster.run_failing(&["add", "--sensors-file", "sensors.csv", "--offline"]);
    assert!(error.contains("already in use as \"sensor-0\""), "{error}");
}

#[test]
fn init_refuses_unsafe_parameters_and_writes_nothing() {
    let cluster = Cluster::create_empty();
    let error = cluster.run_failing(&["init", "--stations", "7", "--sensors", "1", "--k", "0"]);
    assert!(error.contains("k is 0"), "{error}");
    assert!(!cluster.get_path("deployment").exists());
}

#[test]
fn keys_of_another_deployment_are_refused() {
    let (cluster, other) = (
        Cluster::initialize(7, 1, &[]),
        Cluster::initialize(7, 1, &[]),
    );
    for (variable, file, expected) in [
        (
            "PASTNET_ROOT_KEY",
            "deployment/root/root.key",
            "the root key has fingerprint",
        ),
        (
            "PASTNET_AUTHORITY_KEY",
            "deployment/authority/authority.key",
            "the authority key does not belong",
        ),
    ] {
        let mut command = cluster.build_command(&["add", "--offline", "--stations", "7"]);
        let error = String::from_utf8(
            command
                .env(variable, other.get_path(file))
                .output()
                .unwrap()
                .stderr,
        )
        .unwrap();
        assert!(error.contains(expected), "{error}");
    }
    assert_eq!(
        cluster
            .open_deployment()
            .load_registry()
            .unwrap()
            .list_stations()
            .count(),
        7
    );
}

/// Runs `init --dry-run` on a table of sensors, and returns its error.
fn find_table_error(table: &[u8], options: &[&str]) -> Option<String> {
    let cluster = Cluster::create_empty();
    fs::write(cluster.get_path("sensors.csv"), table).unwrap();
    let arguments = [
        "init",
        "--dry-run",
        "--stations=7",
        "--sensors-file=sensors.csv",
    ];
    let output = cluster.run_command(&[&arguments[..], options].concat());
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn letters_in_a_single_byte_encoding_are_refused() {
    // `Řeka` and `młyn` in Windows-1250, `Río` in Mac Roman, and units in Windows-1252.
    for table in [
        &b"id,site\na,\xd8eka\n"[..],
        b"id,site\na,m\xb3yn\n",
        b"id,site\na,R\x92o\n",
        b"id,variables,units\na,t;c;q,\xb0C;\xb5S/cm;m\xb3/s\n",
    ] {
        let error = find_table_error(table, &[]).unwrap();
        assert!(error.contains("line 2: the file is not UTF-8"), "{error}");
    }
    assert_eq!(find_table_error("id,site\na,Řeka\n".as_bytes(), &[]), None);
}

#[test]
fn possible_sample_period_column_needs_an_option() {
    for (name, value) in [
        ("Frequency", "5 min"),
        ("Interval (s)", "300"),
        ("Takt", "1h"),
        ("Cadence (min)", "15"),
        ("Logging rate", "15m"),
    ] {
        let table = format!("id,{name}\na,{value}\n").into_bytes();
        let error = find_table_error(&table, &[]).unwrap();
        assert!(error.contains("may be the sample period"), "{error}");
        for options in [
            ["--sample-period", "10s"],
            ["--sample-period-column", name],
            ["--ignore-column", name],
        ] {
            assert_eq!(find_table_error(&table, &options), None, "{options:?}");
        }
    }
    let table = b"id,depth,Period of record\na,5 m,since 1990\n";
    assert_eq!(find_table_error(table, &[]), None);
}

#[test]
fn units_can_be_amended_without_the_column_of_variables() {
    let cluster = Cluster::initialize(7, 1, &[]);
    let path = cluster.get_path("sensors.csv");
    fs::write(&path, "id,variables,units\ngauge,flow;stage,cfs;ft\n").unwrap();
    cluster.run_ok(&["add", "--sensors-file=sensors.csv", "--offline"]);
    fs::write(&path, "id,units\ngauge,m3/s;m\n").unwrap();
    let output = cluster.run_ok(&["add", "--sensors-file=sensors.csv", "--update", "--dry-run"]);
    assert!(output.contains("Would amend 2 fields"), "{output}");
}

const RADIO_OPTIONS: [&str; 3] = [
    "--sample-period=5m",
    "--radio=lora-sf7",
    "--radio-region=US915",
];

#[test]
fn repeated_init_keeps_the_radio_settings() {
    let cluster = Cluster::initialize(7, 1, &RADIO_OPTIONS);
    let expected_files = read_tree(&cluster.get_path("deployment"));
    let arguments = [
        "init",
        "--stations=7",
        "--sensors=1",
        "--radio-region=EU868",
    ];
    let error = cluster.run_failing(&[&arguments[..], &RADIO_OPTIONS[..2]].concat());
    assert!(error.contains("other radio settings"), "{error}");
    assert!(read_tree(&cluster.get_path("deployment")) == expected_files);
}

#[test]
fn repeated_init_restores_the_radio_settings_of_release_0_2() {
    let cluster = Cluster::create_empty();
    let fixture = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/upgrade/pastnet-0.2.0.tar.xz"
    );
    let mut tar = std::process::Command::new("tar");
    let tar = tar
        .args(["-xf", fixture, "radio"])
        .current_dir(cluster.get_path(""));
    assert!(tar.status().unwrap().success());
    let path = cluster.get_path("radio");
    let load_settings = || {
        pastnet_deployment::Deployment::open(&path)
            .unwrap()
            .load_radio_settings()
            .unwrap()
    };
    let expected = load_settings();
    std::fs::remove_file(path.join("radio.toml")).unwrap();
    let options = ["--stations=7", "--sensors=1", "--sample-period=5m"];
    let radio = ["init", "--radio=lora-sf7", "--radio-region=EU868"];
    cluster.run_ok(&[&radio[..], &options, &["--deployment=radio"]].concat());
    assert_eq!(load_settings(), expected);

    // A later release's deployment without a radio has the same digest, but not the radio's windows.
    cluster.run_ok(&[&["init"], &options[..]].concat());
    let error = cluster.run_failing(&[&radio[..], &options].concat());
    assert!(error.contains("other input"), "{error}");
}

#[test]
fn addition_follows_the_radio_plan() {
    let cluster = Cluster::initialize(7, 1, &RADIO_OPTIONS);
    let error = cluster.run_failing(&["add", "--sensors=3000", "--sample-period=5m", "--offline"]);
    assert!(error.contains("times its limit"), "{error}");
    cluster.run_ok(&["add", "--sensors=1", "--sample-period=20s", "--offline"]);
    let rows = cluster.open_deployment().load_queued_rows().unwrap();
    assert_eq!(
        rows[0].sensor.window_length,
        Some(pastnet_protocol::get_long_window_length(20_000))
    );
}

#[test]
fn sample_period_in_words_or_with_a_thousands_separator_is_refused() {
    for (table, expected) in [
        (
            "id,Frequency\na,15 min\nb,n/a\n",
            "may be the sample period",
        ),
        ("id,Frequency\na,Hourly\n", "may be the sample period"),
        ("id,Sample period (s)\na,\"3,600\"\n", "thousands"),
        ("id,Sample period\na,1.440 min\n", "thousands"),
    ] {
        let error = find_table_error(table.as_bytes(), &[]).unwrap_or_default();
        assert!(error.contains(expected), "{table}: {error}");
    }
    let table = b"id,Sample period (s)\na,0.500\nb,\"1,5\"\n";
    assert_eq!(find_table_error(table, &[]), None);
}

/// An expected failure: `add` needs the records of one cell, and only a summary of the others.
#[test]
#[should_panic(expected = "add reads the records of every cell")]
fn add_reads_the_records_of_one_cell() {
    let cluster = Cluster::initialize(21, 3, &[]);
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let cells = Vec::from_iter(registry.list_sensors().map(|(id, _)| id.cell()));
    assert_eq!(cells, registry.list_cells());
    let key = deployment.load_operator_key().unwrap();
    let mut records = Vec::new();
    for (sensor, _) in registry.list_sensors() {
        records.extend((1..=1000).map(|at_ms| {
            let body = RecordBody::Declaration(Declaration {
                subject: Subject::Sensors(vec![sensor]),
                at_ms,
                reason: "stolen".to_owned(),
            });
            key.sign_record(&registry.fingerprint(), 1, body).unwrap()
        }));
    }
    deployment.save_records(&records).unwrap();
    // This updates the index.
    deployment.load_registry().unwrap();
    fs::write(cluster.get_path("new.csv"), "id,site\nnew,new\n").unwrap();

    // The counters of the shell include those of a child that has ended.
    let script = r#""$0" add --sensors-file new.csv --offline >&2 && grep rchar /proc/$$/io && :"#;
    let output = (Command::new("sh").args(["-c", script, env!("CARGO_BIN_EXE_pastnet")]))
        .current_dir(cluster.get_path(""))
        .env("PASTNET_DEPLOYMENT", cluster.get_path("deployment"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let read_bytes: u64 = text.strip_prefix("rchar:").unwrap().trim().parse().unwrap();
    let registry_bytes = fs::metadata(cluster.get_path("deployment/registry"))
        .unwrap()
        .len();
    assert!(
        read_bytes < registry_bytes,
        "add reads the records of every cell: {read_bytes} bytes, with a registry of {registry_bytes}"
    );
}
