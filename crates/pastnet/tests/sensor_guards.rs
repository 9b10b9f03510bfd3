//! Simulated sensors neither invent values for a real site nor clone a sensor.

mod common;

use std::fs;
use std::process::{Command, Output};

use common::{ALLOW_SYNTHETIC_VARIABLE, Cluster};

fn split_words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn start_cluster(rows: &str) -> Cluster {
    let cluster = Cluster::create_empty();
    fs::write(cluster.get_path("table.csv"), format!("id,site\n{rows}")).unwrap();
    cluster.run_ok(&split_words(
        "init --stations 7 --sensors-file table.csv --sample-period 200ms --testimony-interval 500ms",
    ));
    cluster.start_stations();
    cluster
}

fn run_unconfirmed(cluster: &Cluster, line: &str) -> Output {
    let mut command = cluster.build_command(&split_words(line));
    command
        .env_remove(ALLOW_SYNTHETIC_VARIABLE)
        .output()
        .unwrap()
}

fn read_backup_script() -> &'static str {
    let mut blocks = include_str!("../../../docs/guide/backup.md").split("```");
    let block = blocks.find(|block| block.contains("-cf backup.tar"));
    block.unwrap().trim_start_matches("sh\n")
}

/// Returns a machine with the guide's backup of `cluster`.
fn restore_backup(cluster: &Cluster) -> Cluster {
    let machine = Cluster::create_empty();
    let script = format!("{}tar -xf backup.tar -C \"$0\"", read_backup_script());
    let mut shell = Command::new("bash");
    shell.args(["-ec", &script]).arg(machine.get_path(""));
    assert!(
        shell
            .current_dir(cluster.get_path(""))
            .status()
            .unwrap()
            .success()
    );
    machine
}

#[test]
fn site_from_a_table_gets_synthetic_values_only_after_a_confirmation() {
    // The second row has the names of a generated sensor.
    let cluster = start_cluster("0001,weir\nsensor-0,site-0\n");
    cluster.run_ok(&split_words("add --sensors 1 --sample-period 200ms"));
    cluster.run_ok(&split_words("replace-sensor --id sensor-1 --new-id spare"));
    for command in ["fleet", "sensor --id 0001", "sensor --id sensor-0"] {
        let output = run_unconfirmed(&cluster, &format!("{command} --duration 1s"));
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(error.contains("not confirmed"), "{command}: {error}");
        assert!(!output.status.success());
    }
    assert_eq!(cluster.query_rows(&["--all"]), (Vec::new(), true));
    for line in [
        "sensor --id spare --duration 1s",
        "sensor --id 0001 --duration 1s --yes",
        "sensor --id 0001 --export first.state",
        "sensor --id sensor-0 --export second.state",
        "fleet --duration 1s",
    ] {
        let output = run_unconfirmed(&cluster, line);
        assert!(output.status.success(), "{line}: {output:?}");
    }
}

#[test]
fn restored_machine_issues_no_second_state() {
    let cluster = start_cluster("running,a\nexported,b\nlater,c\nunused,d\n");
    fs::write(cluster.get_path("values.csv"), "value\n1\n").unwrap();
    let values = cluster.get_path("values.csv").display().to_string();
    cluster.run_ok(&split_words("sensor --id running --duration 1s"));
    cluster.run_ok(&split_words("sensor --id exported --export a.state"));
    let machine = restore_backup(&cluster);
    cluster.run_ok(&split_words("sensor --id later --duration 1s"));
    for line in [
        "sensor --id exported --export b.state",
        "sensor --id running --duration 1s",
        "sensor --id later --export b.state",
        &format!("replay {values} --column value --sensor later --yes"),
        "fleet --duration 1s",
    ] {
        let error = machine.run_failing(&split_words(line));
        assert!(error.contains("would be a clone"), "{line}: {error}");
    }
    assert!(!machine.get_path("b.state").exists());
    (0..3).for_each(|number| cluster.kill_station(&format!("station-{number}")));
    let export = split_words("sensor --id unused --export b.state");
    assert!(machine.run_failing(&export).contains("not confirmed"));
    cluster.start_stations();
    machine.run_ok(&export);
}

#[test]
fn machine_of_an_earlier_init_exports_before_its_stations_start() {
    let cluster = Cluster::initialize(7, 1, &[]);
    fs::remove_dir_all(cluster.get_path("deployment/sensors")).unwrap();
    cluster.run_ok(&split_words("sensor --id sensor-0 --export first.state"));
}

#[test]
fn backup_is_private_and_complete_below_any_directory() {
    let cluster = Cluster::initialize(7, 1, &[]);
    let script = format!(
        "umask 022; mkdir data; cp -a deployment data/basin\n{}\nstat -c %a backup.tar; tar -tf backup.tar",
        read_backup_script().replace(" deployment ", " data/basin ")
    );
    let mut shell = Command::new("bash");
    let shell = shell
        .args(["-ec", &script])
        .current_dir(cluster.get_path(""));
    let stdout = String::from_utf8(shell.output().unwrap().stdout).unwrap();
    assert!(stdout.starts_with("600\n"), "{stdout}");
    assert!(stdout.contains("\ndeployment/registry\n"), "{stdout}");
    assert!(!stdout.contains("/keys/") && !stdout.contains("/sensors/"));
}

#[test]
#[should_panic(expected = "succeeded")]
fn restored_machine_knows_an_export_after_its_backup() {
    let cluster = start_cluster("gauge,weir\n");
    let machine = restore_backup(&cluster);
    let export = split_words("sensor --id gauge --export gauge.state");
    cluster.run_ok(&export);
    machine.run_failing(&export);
}
