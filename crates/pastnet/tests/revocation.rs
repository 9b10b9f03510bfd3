//! `key revoke` against the certificates that a stolen operator key can sign.

mod common;

use common::Cluster;
use pastnet_client::Client;
use pastnet_deployment::{derive_public_key, read_key_file};
use pastnet_evidence::{NamedKey, RecordBody};

/// Publishes reader certificates under the deployment's operator key, without the checks of `key issue`.
fn certify_readers(cluster: &Cluster, keys: &[(&str, [u8; 32])]) {
    let deployment = cluster.open_deployment();
    let signing_key = deployment.load_operator_key().unwrap();
    let fingerprint = deployment.load_registry().unwrap().fingerprint();
    let sign_certificate = |&(name, key): &(&str, [u8; 32])| {
        let name = name.to_owned();
        let body = RecordBody::Reader(NamedKey { name, key });
        signing_key.sign_record(&fingerprint, 1, body).unwrap()
    };
    let records = keys.iter().map(sign_certificate).collect();
    let client = Client::open(&deployment).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(client.write_records(records)).unwrap();
}

fn issue_key(cluster: &Cluster, role: &str, name: &str) -> [u8; 32] {
    cluster.run_ok(&[
        "key", "issue", "--role", role, "--name", name, "--output", name,
    ]);
    derive_public_key(&read_key_file(&cluster.get_path(name)).unwrap())
}

fn list_arguments<'a>(name: &'a str, options: &[&'a str]) -> Vec<&'a str> {
    let arguments = ["key", "revoke", "--reason", "test", "--yes", "--name", name];
    [&arguments, options].concat()
}

#[test]
fn revoking_a_reader_reaches_no_station_and_no_other_holder() {
    let cluster = Cluster::start(7, 1, &[]);
    let operator_key = issue_key(&cluster, "operator", "office");
    let registry = cluster.open_deployment().load_registry().unwrap();
    let station_key = registry.list_stations().next().unwrap().transport_key;
    certify_readers(&cluster, &[("one", station_key), ("two", operator_key)]);
    for (name, expected) in [
        ("one", "station \"station-0\""),
        (&hex::encode(station_key), "station \"station-0\""),
        ("two", "\"office\""),
    ] {
        let error = cluster.run_failing(&list_arguments(name, &[]));
        assert!(error.contains(expected), "{error}");
    }
    assert!(!cluster.run_ok(&["key", "list"]).contains("revoked"));
}

#[test]
fn no_name_keeps_a_key_from_being_revoked_by_its_public_key() {
    let cluster = Cluster::start(7, 1, &[]);
    let public_key = hex::encode(issue_key(&cluster, "operator", "stolen"));
    certify_readers(&cluster, &[("stolen", [1; 32]), (&public_key, [2; 32])]);
    cluster.run_ok(&list_arguments(&public_key, &[]));
    let listing = cluster.run_ok(&["key", "list"]);
    let revoked = Vec::from_iter(listing.lines().filter(|line| line.contains("revoked")));
    assert!(
        matches!(revoked[..], [line] if line.ends_with(&public_key)),
        "{listing}"
    );
}

#[test]
fn revocation_that_voids_the_certificate_of_the_own_reader_key_is_refused() {
    let cluster = Cluster::start(7, 1, &[]);
    issue_key(&cluster, "reader", "second");
    let reader_path = cluster.get_path("deployment/reader.key");
    std::fs::copy(cluster.get_path("second"), &reader_path).unwrap();
    let arguments = list_arguments("operator", &["--void-from", "2020-01-01T00:00:00Z"]);
    let error = cluster.run_failing(&arguments);
    assert!(error.contains("install it as reader.key"), "{error}");

    // The remedy that the message names.
    issue_key(&cluster, "operator", "office");
    let mut command = cluster.build_command(&[
        "key", "issue", "--role", "reader", "--name", "third", "--output", "third",
    ]);
    let status = command.env("PASTNET_OPERATOR_KEY", "office").status();
    assert!(status.unwrap().success());
    std::fs::copy(cluster.get_path("third"), &reader_path).unwrap();
    cluster.run_ok(&arguments);
    cluster.run_ok(&["query", "--all"]);
}
