//! What a revocation removes from a site's past, through the commands and on real processes.

mod common;

use std::fs;

use common::Cluster;

const HEADER: &str = "id,site,variables,units,sample period,parallel meter,audible stations";

/// Runs `command`, which must succeed, and returns its stdout followed by its stderr.
fn run_with_key(cluster: &Cluster, key_file: Option<&str>, command: &str) -> String {
    let mut process = cluster.build_command(&Vec::from_iter(command.split(' ')));
    let output = (process
        .envs(key_file.map(|file| ("PASTNET_OPERATOR_KEY", file)))
        .output())
    .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{command}: {text}");
    text
}

fn assert_contains(text: &str, expected_texts: &[&str]) {
    for expected in expected_texts {
        assert!(text.contains(expected), "{expected} in {text}");
    }
}

#[test]
fn voided_meter_and_annotation_are_named_by_every_output() {
    let cluster = Cluster::create_empty();
    let run = |command: &str| run_with_key(&cluster, None, command);
    for name in ["pump-a", "pump-b"] {
        let table = format!("{HEADER}\n{name},pumps,register,m3,200ms,yes,station-0");
        fs::write(cluster.get_path(&format!("{name}.csv")), table).unwrap();
    }
    fs::write(cluster.get_path("a.csv"), "register\n100\n101\n102\n").unwrap();
    fs::write(cluster.get_path("b.csv"), "register\n500\n510\n530\n").unwrap();
    run("init --stations 7 --sensors-file pump-a.csv --testimony-interval 500ms");
    cluster.start_stations();
    run("key issue --role operator --name field --output field.key");
    for command in [
        "add --sensors-file pump-b.csv",
        "annotate --site pumps --variable register --from 2020-01-01T00:00:00Z --to 2099-01-01T00:00:00Z --flag ice --reason survey --yes",
    ] {
        run_with_key(&cluster, Some("field.key"), command);
    }
    run("replay a.csv --sensor pump-a --column register");
    run("replay b.csv --sensor pump-b --column register");
    run("exhibit --site pumps --output earlier");

    let preview =
        run("key revoke --name field --void-from 2020-01-01T00:00:00Z --reason lost --yes");
    assert_contains(
        &preview,
        &[
            r#"site "pumps", sensor "pump-a", "#,
            "its ratings or annotations change",
            r#"site "pumps", sensor "pump-b", "#,
            "from the beginning on: its definition is void",
            "/earlier\"",
            "This list is partial",
        ],
    );
    assert_contains(&run("exhibit --list"), &["This list is partial"]);
}
