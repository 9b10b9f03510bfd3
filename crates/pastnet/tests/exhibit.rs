//! `exhibit` and `verify` against a real cluster.

mod common;

use std::fs;

use common::Cluster;

fn verify_exhibit(cluster: &Cluster, directory: &str, options: &[&str]) -> (Option<i32>, String) {
    let root = cluster.open_deployment().get_root_fingerprint().to_string();
    let output = cluster.run_command(&[&["verify", directory, "--root", &root], options].concat());
    (
        output.status.code(),
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned(),
    )
}

#[test]
fn exhibit_matches_query_and_verifies_without_the_cluster() {
    let cluster = Cluster::start(14, 6, &["--sample-period", "200ms"]);
    cluster.assert_all_verified(&cluster.run_fleet("2s"));
    let read_rows = |directory: &str| {
        fs::read_to_string(cluster.get_path(directory).join("readings.csv")).unwrap()
    };

    cluster.run_ok(&["exhibit", "--sensor", "sensor-0", "--output", "before"]);
    let rows = read_rows("before");
    assert_eq!(rows, cluster.run_ok(&["query", "--sensor", "sensor-0"]));
    let third_timestamp = rows.lines().nth(3).unwrap().split(',').nth(3).unwrap();
    let list = cluster.run_ok(&["exhibit", "--list"]);
    let exhibit_id = list.split(' ').next().unwrap();
    cluster.run_ok(&["records", exhibit_id, "--output", "earlier.json"]);
    let declared = cluster.run_command(&[
        "declare",
        "--sensor",
        "sensor-0",
        "--at",
        third_timestamp,
        "--reason",
        "opened",
        "--yes",
    ]);
    let preview = String::from_utf8_lossy(&declared.stderr);
    assert!(
        declared.status.success() && preview.contains(exhibit_id),
        "{preview}"
    );
    cluster.run_ok(&["records", "before", "--output", "later.json"]);

    let sensor_options: Vec<String> = (0..6)
        .rev()
        .map(|number| format!("--sensor=sensor-{number}"))
        .collect();
    let mut arguments = vec!["exhibit", "--output", "after"];
    arguments.extend(sensor_options.iter().map(String::as_str));
    cluster.run_ok(&arguments);
    assert_eq!(read_rows("after"), cluster.run_ok(&["query", "--all"]));
    assert!(read_rows("after").contains(",tainted,after_compromise,"));
    assert!(cluster.run_failing(&arguments).contains("is not empty"));

    cluster.run_ok(&["down"]);
    let error =
        cluster.run_failing(&["exhibit", "--sensor", "sensor-0", "--output", "unreachable"]);
    assert!(
        error.contains("quorum") && !cluster.get_path("unreachable").exists(),
        "{error}"
    );

    for directory in ["before", "after"] {
        let (exit_code, text) = verify_exhibit(&cluster, directory, &[]);
        assert_eq!(exit_code, Some(0), "{text}");
    }
    let (exit_code, text) = verify_exhibit(&cluster, "before", &["--records", "earlier.json"]);
    assert!(
        exit_code == Some(0) && text.contains("Newer records as of"),
        "{text}"
    );
    let (exit_code, text) = verify_exhibit(
        &cluster,
        "before",
        &["--records", "earlier.json", "--as-of", "now"],
    );
    assert!(
        exit_code == Some(1) && text.contains("known only as of"),
        "{text}"
    );
    for records in ["later.json", "deployment/registry", "after/registry.txt"] {
        let (exit_code, text) = verify_exhibit(&cluster, "before", &["--records", records]);
        assert!(
            exit_code == Some(3) && text.contains("verified -> tainted (after_compromise)"),
            "{text}"
        );
    }
    fs::write(
        cluster.get_path("after/readings.csv"),
        read_rows("after").replace("tainted,after_compromise", "verified,"),
    )
    .unwrap();
    let (exit_code, text) = verify_exhibit(&cluster, "after", &[]);
    assert!(
        exit_code == Some(1) && text.contains("does not match the evidence"),
        "{text}"
    );
}
