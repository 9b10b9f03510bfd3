//! Station replacement and cell recovery on real processes.

mod common;

use std::collections::BTreeSet;

use common::{BackgroundProcess, Cluster, wait_until};
use pastnet_deployment::{ChangeBuilder, DeploymentEditor};
use pastnet_evidence::{
    Excerpt, LeafWriter, MerkleTree, RootFingerprint, SignatureVerifier, Signer, Statement,
    StatementKind, get_key_period, hash_leaf,
};
use pastnet_protocol::{CellId, ClockError, Payload, ReadingRef, SensorId, StationId};
use pastnet_verify::format::EvidenceDecoder;
use rustix::process::{Pid, Signal, kill_process};

const FAST_PARAMETERS: [&str; 8] = [
    "--sample-period",
    "200ms",
    "--window-length",
    "4",
    "--testimony-interval",
    "500ms",
    "--seal-interval",
    "5s",
];

/// Returns the verified rows without `received_at`, which later testimony may lower.
fn query_verified_rows(cluster: &Cluster) -> BTreeSet<String> {
    let rows = common::wait_for("a quorum", || match cluster.query_rows(&["--all"]) {
        (rows, true) => Ok(rows),
        _ => Err("query failed".to_owned()),
    });
    let verified = rows.iter().filter(|row| row["verdict"] == "verified");
    verified
        .map(|row| {
            format!(
                "{} {} {} {}",
                row["sensor"], row["index"], row["timestamp"], row["value"]
            )
        })
        .collect()
}

fn stop_fleet(mut fleet: BackgroundProcess) {
    kill_process(Pid::from_child(&fleet.0), Signal::TERM).unwrap();
    fleet.wait_for_success();
}

/// Kills `replace-station` after it has revoked the station and before it has replaced it.
fn interrupt_replacement(cluster: &Cluster, name: &str) {
    let _process =
        cluster.spawn_command(&["replace-station", "--id", name, "--reason", "test", "--yes"]);
    wait_until("the revocation", || {
        let registry = cluster.open_deployment().load_registry().unwrap();
        let station = registry
            .get_station(registry.find_station(name).unwrap())
            .unwrap();
        registry.is_key_revoked(&station.transport_key)
    });
}

/// Publishes the revocation with which `replace-station` begins.
fn revoke_station(cluster: &Cluster, id: u16) {
    let deployment = cluster.open_deployment();
    let mut builder = ChangeBuilder::new(
        deployment.load_registry().unwrap(),
        deployment.load_coverage().unwrap(),
        deployment.load_root_key().unwrap(),
        pastnet_deployment::time::get_wall_time_ms(),
    );
    builder.revoke_station(StationId(id), "test").unwrap();
    (DeploymentEditor::open(&deployment).unwrap())
        .commit(&builder.finish())
        .unwrap();
    cluster.run_ok(&["publish"]);
}

/// Seals a new reading with `signers`.
fn forge_seal(fingerprint: &RootFingerprint, signers: &[Signer]) -> Excerpt {
    let now_ms = pastnet_deployment::time::get_wall_time_ms();
    let payload =
        Payload::encode(ClockError::from_ms(1), 0, &[Some("1.5".parse().unwrap())]).unwrap();
    let mut writer = LeafWriter::new(SensorId(0));
    writer.push(
        ReadingRef {
            index: 1_000_000,
            timestamp_ms: now_ms,
            payload: &payload,
        },
        (now_ms / 1000) as u32,
    );
    let leaf = writer.finish();
    let tree = MerkleTree::from_leaf_hashes(vec![hash_leaf(&leaf)]);
    let statement = Statement::from_tree(StatementKind::Seal, CellId(0), &tree);
    let digest = statement.digest(fingerprint);
    Excerpt {
        statement,
        signatures: signers.iter().map(|signer| signer.sign(&digest)).collect(),
        leaf_index: 0,
        leaf,
        proof: tree.prove(0),
    }
}

#[test]
fn every_station_of_a_cell_is_replaced_in_turn_under_load() {
    let cluster = Cluster::start(7, 20, &FAST_PARAMETERS);
    let original_registry = cluster.open_deployment().load_registry().unwrap();
    let root = original_registry.fingerprint().to_string();
    let fleet = cluster.spawn_fleet("1h");
    wait_until("verified readings", || {
        query_verified_rows(&cluster).len() >= 200
    });
    cluster.run_ok(&["exhibit", "--sensor", "sensor-0", "--output", "before"]);

    // A reader on another machine, which learns each replacement only from the stations.
    std::fs::create_dir(cluster.get_path("reader")).unwrap();
    for name in ["deployment.toml", "registry", "reader.key"] {
        let [source, target] =
            ["deployment", "reader"].map(|parent| cluster.get_path(parent).join(name));
        std::fs::copy(source, target).unwrap();
    }

    let mut verified_rows = query_verified_rows(&cluster);
    let mut retired_signers = Vec::new();
    for number in 0..7 {
        let name = format!("station-{number}");
        let signer_path = cluster.get_path(&format!("deployment/stations/{name}/keys/signer"));
        let mut signer = Signer::from_bytes(&std::fs::read(signer_path).unwrap()).unwrap();
        match number {
            0 => cluster.kill_station(&name),
            1 => drop(cluster.run_ok(&[
                "declare",
                "--station",
                &name,
                "--at",
                "now",
                "--reason",
                "opened",
                "--yes",
            ])),
            2 => interrupt_replacement(&cluster, &name),
            _ => {}
        }
        let stdout = cluster.run_ok(&[
            "replace-station",
            "--id",
            &name,
            "--reason",
            "test",
            "--yes",
        ]);
        assert_eq!(stdout.trim(), format!("station-{}", number + 7));
        let retired = cluster.get_path(&format!("deployment/retired/{name}"));
        assert!(retired.join("data").exists() && !retired.join("transport.key").exists());
        assert_eq!(std::fs::read_dir(retired.join("keys")).unwrap().count(), 0);
        signer
            .evolve_to(get_key_period(pastnet_deployment::time::get_wall_time_ms()))
            .unwrap();
        retired_signers.push(signer);
        let current_rows = query_verified_rows(&cluster);
        let changed_rows: Vec<_> = verified_rows.difference(&current_rows).take(5).collect();
        assert!(
            changed_rows.is_empty(),
            "no longer verified after replacing {name}: {changed_rows:?}"
        );
        verified_rows = current_rows;
        wait_until("a quorum of the remote reader", || {
            cluster
                .query_rows(&["--sensor", "sensor-0", "--deployment", "reader"])
                .1
        });
    }
    let reader = pastnet_deployment::Deployment::open(&cluster.get_path("reader")).unwrap();
    let stored_registry = reader.load_registry().unwrap();
    let members = stored_registry.get_members(CellId(0)).unwrap();
    assert!(
        members.iter().all(|member| member.generation > 0),
        "{members:?}"
    );
    let acked_count = cluster.read_history().acked.len();
    wait_until("acks from the new stations", || {
        cluster.read_history().acked.len() > acked_count + 200
    });
    stop_fleet(fleet);
    cluster.assert_all_verified(&cluster.read_history());
    cluster.run_ok(&["verify", "before", "--root", &root]);
    // The exit code is 3, because the keys that signed the exhibit's summaries are retired now.
    let records = ["--records", "deployment/registry", "--json"];
    let output =
        cluster.run_command(&[&["verify", "before", "--root", &root], &records[..]].concat());
    let findings: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        findings["sensors"][0]["changes"],
        serde_json::json!([]),
        "{findings}"
    );
    cluster.run_ok(&["exhibit", "--sensor", "sensor-0", "--output", "after"]);
    cluster.run_ok(&["verify", "after", "--root", &root]);

    let forged_seal = forge_seal(&original_registry.fingerprint(), &retired_signers);
    let registry = cluster.open_deployment().load_registry().unwrap();
    forged_seal
        .verify(&original_registry, &mut SignatureVerifier::default())
        .unwrap();
    assert_eq!(
        registry.count_signer_slots(&forged_seal.statement, &forged_seal.signatures),
        0
    );
    assert!(
        forged_seal
            .verify(&registry, &mut SignatureVerifier::default())
            .is_err()
    );

    let rerun = cluster.run_ok(&[
        "replace-station",
        "--id",
        "station-0",
        "--reason",
        "test",
        "--yes",
    ]);
    assert_eq!(rerun.trim(), "station-7");
    assert_eq!(
        cluster.open_deployment().load_registry().unwrap().len(),
        registry.len()
    );
}

#[test]
fn recovery_without_a_clock_reference_needs_an_earlier_time_from_the_operator() {
    let cluster = Cluster::initialize(7, 1, &[]);
    let names = Vec::from_iter((0..7).map(|number| format!("station-{number}")));
    let mut recovery = vec!["recover-cell", "--reason=test", "--yes", "--lost"];
    recovery.extend(names.iter().map(String::as_str));
    let count_records = || cluster.open_deployment().load_registry().unwrap().len();
    let record_count = count_records();
    let future = format!(
        "--last-running={}",
        jiff::Timestamp::now() + jiff::SignedDuration::from_hours(48)
    );
    for (option, expected) in [
        ("--archive=none", "nothing can check this machine's clock"),
        (
            "--last-running=now",
            "nothing can check this machine's clock",
        ),
        (&future, "before --last-running"),
    ] {
        let error = cluster.run_failing(&[&recovery[..], &[option]].concat());
        assert!(error.contains(expected), "{option}: {error}");
        assert_eq!(count_records(), record_count, "{option}");
    }
    recovery.push("--last-running=2020-01-01T00:00:00Z");
    cluster.run_ok(&recovery);
}

#[test]
fn recovery_refuses_a_missing_archive_and_a_revoked_survivor() {
    let cluster = Cluster::start(7, 2, &FAST_PARAMETERS);
    let history = cluster.run_fleet("2s");
    cluster.assert_all_verified(&history);
    let deployment = cluster.open_deployment();
    revoke_station(&cluster, 6);
    let lost = ["station-0", "station-1", "station-2"];
    lost.iter().for_each(|name| cluster.kill_station(name));
    let options = ["recover-cell", "--reason", "wildfire", "--yes", "--lost"];
    let mut recovery = [&options[..], &lost].concat();
    let (directory, archive) = (
        deployment.get_gateway_directory(),
        cluster.get_path("unmounted"),
    );
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(
        directory.join("gateway.toml"),
        format!("archive = {archive:?}"),
    )
    .unwrap();
    let error = cluster.run_failing(&recovery);
    assert!(error.contains("cannot read the archive"), "{error}");
    recovery.insert(1, "--archive=none");
    let error = cluster.run_failing(&recovery);
    assert!(error.contains(r#""station-6" is revoked"#), "{error}");
    recovery.push("station-6");
    cluster.run_ok(&recovery);
    cluster.assert_all_verified(&history);
}

#[test]
fn cell_without_a_quorum_is_recovered_from_its_survivors() {
    let cluster = Cluster::start(7, 10, &FAST_PARAMETERS);
    let history = cluster.run_fleet("3s");
    cluster.assert_all_verified(&history);
    let lost = ["station-0", "station-2", "station-4", "station-5"];
    let recovery = [
        &["recover-cell", "--reason", "wildfire", "--yes", "--lost"],
        lost.as_slice(),
    ]
    .concat();
    assert!(cluster.run_failing(&recovery).contains("which is a quorum"));

    lost.iter().for_each(|name| cluster.kill_station(name));
    let error = cluster.run_failing(&[
        "replace-station",
        "--id",
        "station-0",
        "--reason",
        "test",
        "--yes",
    ]);
    assert!(error.contains("recover-cell"), "{error}");
    // Without the last name, the dead station-5 counts as a survivor.
    let error = cluster.run_failing(&recovery[..recovery.len() - 1]);
    assert!(
        error.contains(r#"a survivor does not answer; start "station-5""#),
        "{error}"
    );
    assert_eq!(cluster.run_ok(&recovery).lines().count(), lost.len());
    cluster.assert_all_verified(&history);

    // The first readings after the recovery are taken before the sensors have the new keys.
    cluster.run_fleet("2s");
    std::fs::remove_file(cluster.get_path("history.jsonl")).unwrap();
    cluster.assert_all_verified(&cluster.run_fleet("2s"));
    cluster.run_ok(&["exhibit", "--sensor", "sensor-0", "--output", "exhibit"]);
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let output = cluster.run_command(&["verify", "exhibit", "--root", &root]);
    assert_eq!(
        output.status.code(),
        Some(3),
        "completeness must be reported as unproven"
    );
}

#[test]
fn publish_informs_a_relay_that_was_off_while_the_only_cell_was_recovered() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.run_ok(&["add", "--stations", "1", "--relay-only"]);
    cluster.run_ok(&["down"]);
    let lost = Vec::from_iter((0..7).map(|number| format!("station-{number}")));
    let mut recovery = vec![
        "recover-cell",
        "--trust-local-clock",
        "--reason",
        "wildfire",
        "--yes",
        "--lost",
    ];
    recovery.extend(lost.iter().map(String::as_str));
    cluster.run_ok(&recovery);
    cluster.start_stations();
    let relay = cluster.open_deployment().open_station("station-7").unwrap();
    wait_until("the recovery record at the relay", || {
        cluster.run_ok(&["publish"]);
        let bytes = std::fs::read(relay.get_keys_directory().join("membership"));
        let records = pastnet_evidence::decode_records(&bytes.unwrap_or_default());
        (records.iter().flatten()).any(|record| record.get_body().get_slot_changes().len() == 7)
    });
}

/// Kills the first `lost_count` members while the sensors run, and checks the readings that they take
/// until the recovery starts.
fn assert_outage_readings_verify(lost_count: usize) {
    let cluster = Cluster::start(7, 3, &["--sample-period=1s", "--testimony-interval=500ms"]);
    let _fleet = cluster.spawn_fleet("10m");
    wait_until("an ack for every sensor", || {
        let acked = cluster.read_history().acked;
        BTreeSet::from_iter(acked.iter().map(|key| &key.0)).len() == 3
    });
    let lost = Vec::from_iter((0..lost_count).map(|number| format!("station-{number}")));
    lost.iter().for_each(|name| cluster.kill_station(name));
    // A window that began earlier can have blocks that only the lost members held.
    let taken_count = cluster.read_history().taken.len();
    wait_until("whole windows", || {
        cluster.read_history().taken.len() >= taken_count + 45
    });
    let earlier = cluster.read_history().taken;
    wait_until("readings of the outage", || {
        cluster.read_history().taken.len() >= earlier.len() + 15
    });
    let mut outage = cluster.read_history();
    outage.taken.retain(|key, _| !earlier.contains_key(key));
    let mut recovery = vec![
        "recover-cell",
        "--reason=wildfire",
        "--yes",
        "--last-running=2020-01-01T00:00:00Z",
        "--lost",
    ];
    recovery.extend(lost.iter().map(String::as_str));
    cluster.run_ok(&recovery);
    cluster.assert_all_verified(&outage);
}

#[test]
fn readings_of_an_outage_verify_after_three_members_are_lost() {
    assert_outage_readings_verify(3);
}

#[test]
fn readings_of_an_outage_verify_after_all_members_are_lost() {
    assert_outage_readings_verify(7);
}

#[test]
fn replacement_lists_the_summaries_of_an_exhibit() {
    let cluster = Cluster::start(7, 1, &FAST_PARAMETERS);
    cluster.run_fleet("1s");
    cluster.run_ok(&["exhibit", "--sensor", "sensor-0", "--output", "exhibit"]);
    let evidence = std::fs::read(cluster.get_path("exhibit/evidence.bin")).unwrap();
    let page = (EvidenceDecoder::new(&evidence[..]).unwrap().next())
        .unwrap()
        .unwrap();
    let summary = &page.summaries[0];
    let name = format!("station-{}", summary.signature.station.0);
    cluster.run_ok(&[
        "replace-station",
        "--id",
        &name,
        "--reason",
        "test",
        "--yes",
        "--no-wait",
    ]);
    let registry = cluster.open_deployment().load_registry().unwrap();
    let digest = summary.compute_digest(&registry.fingerprint()).unwrap();
    let cell = page.range.sensor.cell();
    let tenure = registry.get_signer_tenure(cell, &summary.signature, &digest);
    assert!(tenure.expect("the signature is void").until_ms.is_some());
}
