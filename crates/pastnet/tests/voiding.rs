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

    let volume = r#""pump-b" of site "pumps", volume 30.000000 m3"#;
    let totals = run("total --site pumps --variable register --kind counter");
    assert_contains(&totals, &[",2.000000,m3,", volume, "without effect: flag "]);
    run("exhibit --site pumps --total register --kind counter --output later");
    let root = cluster.open_deployment().get_root_fingerprint();
    let findings = run(&format!(
        "verify later --root {root} --details details.html"
    ));
    assert_contains(&findings, &[volume, "its key was revoked", "\nAccepted"]);
    for name in ["later/report.html", "details.html"] {
        let page = fs::read_to_string(cluster.get_path(name)).unwrap();
        assert_contains(
            &page,
            &[
                "Voided device:",
                "<q>pump-b</q>",
                "<b>30.000000 m3",
                "Voided ",
            ],
        );
    }
    let overwrite = format!("verify later --root {root} --details later/report.html");
    let error = cluster.run_failing(&Vec::from_iter(overwrite.split(' ')));
    assert_contains(&error, &["cannot create --details"]);
}
