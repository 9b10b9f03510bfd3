//! `pastnet scenario` on real processes.

mod common;

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

fn run_scenario(name: &str, arguments: &[&str]) -> Output {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    Command::new(common::EXECUTABLE)
        .arg("scenario")
        .arg(path)
        .args(arguments)
        .output()
        .unwrap()
}

fn assert_passes(name: &str, arguments: &[&str]) -> Value {
    let output = run_scenario(name, &[arguments, &["--json"]].concat());
    let (stdout, stderr) = (
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr),
    );
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let report: Value = serde_json::from_str(&stdout).unwrap();
    assert!(
        report["all_sensors"]["verified"].as_u64().unwrap() > 0,
        "{stdout}"
    );
    report
}

#[test]
fn disk_loss_keeps_every_promise_and_its_history_checks_again() {
    let directory = tempfile::tempdir().unwrap();
    let history = directory.path().join("history.jsonl");
    let history = history.to_str().unwrap();
    let report = assert_passes("disk-loss", &["--history", history]);
    assert_eq!(assert_passes("disk-loss", &["--check", history]), report);

    let text = std::fs::read_to_string(history).unwrap();
    std::fs::write(
        history,
        text.replacen("\"verdict\":\"verified\"", "\"verdict\":\"tainted\"", 1),
    )
    .unwrap();
    let output = run_scenario("disk-loss", &["--check", history]);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("no declaration covers it"));
}

#[test]
fn capture_keeps_every_promise() {
    assert!(
        assert_passes("capture", &[])["forged_count"]
            .as_u64()
            .unwrap()
            > 0
    );
}

#[test]
fn replacement_keeps_every_promise() {
    assert_passes("replacement", &[]);
}

#[test]
fn scenario_refuses_a_deployment_that_it_did_not_provision() {
    let directory = tempfile::tempdir().unwrap();
    let deployment = directory.path().join("deployment");
    let spec = pastnet_deployment::DeploymentSpec::generate(7, 1);
    pastnet_deployment::Deployment::create(&deployment, &spec).unwrap();
    for (mode, expected) in [
        (&[][..], "already holds a deployment"),
        (&["--clients-only"], "was not provisioned for a scenario"),
    ] {
        let output = run_scenario(
            "capture",
            &[&["--directory", deployment.to_str().unwrap()], mode].concat(),
        );
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected));
    }
}
