//! The exhibit of a site whose device has left and returned, on real processes.

mod common;

use std::fs;

use common::{Cluster, wait_until};

#[test]
fn exhibit_of_a_site_has_both_stays_of_a_device_and_nothing_between_them() {
    let cluster = Cluster::create_empty();
    let split_words = |line: &'static str| Vec::from_iter(line.split(' '));
    let write_table = |site: &str| {
        let table = format!("id,site,variables,units,sample period\nmeter,{site},flow,m3/s,200ms");
        fs::write(cluster.get_path("sensors.csv"), table).unwrap();
    };
    write_table("weir");
    cluster.run_ok(&split_words(
        "init --stations 7 --sensors-file sensors.csv --testimony-interval 500ms --seal-interval 10s",
    ));
    cluster.run_ok(&split_words("up --timeout 120s"));
    for (site, value) in [("weir", "1.25"), ("ditch", "7.75"), ("weir", "3.25")] {
        write_table(site);
        cluster.run_ok(&split_words(
            "add --sensors-file sensors.csv --update --yes",
        ));
        fs::write(cluster.get_path("values.csv"), format!("flow\n{value}\n")).unwrap();
        cluster.run_ok(&split_words(
            "replay values.csv --sensor meter --column flow",
        ));
    }
    let root = cluster.get_status()["root_fingerprint"].clone();
    for source in [&[][..], &["--archive", "deployment/gateway/archive"]] {
        let read_rows = || fs::read_to_string(cluster.get_path("exhibit/readings.csv"));
        wait_until("the exhibit has the second stay", || {
            fs::remove_dir_all(cluster.get_path("exhibit")).ok();
            let command = split_words("exhibit --site weir --output exhibit");
            cluster
                .run_command(&[&command, source].concat())
                .status
                .success()
                && read_rows().is_ok_and(|rows| rows.contains(",3.25,m3/s,verified,"))
        });
        let rows = read_rows().unwrap();
        assert!(
            rows.contains(",1.25,m3/s,verified,") && !rows.contains("ditch"),
            "{rows}"
        );
        let findings = cluster.run_ok(&["verify", "exhibit", "--root", root.as_str().unwrap()]);
        assert!(findings.contains("at another site"), "{findings}");
    }

    let ditch_rows = cluster.query_rows(&["--site", "ditch"]).0;
    let absent_at = ditch_rows[0]["timestamp"].as_str().unwrap();
    let verify = |path: &str, options: &[&str]| {
        let command = [
            "verify",
            path,
            "--root",
            root.as_str().unwrap(),
            "--site=weir",
        ];
        cluster.run_ok(&[&command, options].concat())
    };
    for (option, value) in [("--from", ",3.25,"), ("--to", ",1.25,")] {
        let command = split_words("exhibit --site weir --total flow --output part");
        cluster.run_ok(&[&command[..], &[option, absent_at]].concat());
        let rows = fs::read_to_string(cluster.get_path("part/readings.csv")).unwrap();
        assert!(rows.contains(value) && !rows.contains("ditch"), "{rows}");
        verify("part", &[option, absent_at]);
        fs::remove_dir_all(cluster.get_path("part")).unwrap();
    }
    let gateway_url = cluster.get_status()["gateway_url"].clone();
    let url = format!("{}/api/v1/exhibit?site=weir", gateway_url.as_str().unwrap());
    let mut curl = std::process::Command::new("curl");
    let curl = curl.args(["--silent", "--fail", &url, "--output"]);
    assert!(
        curl.arg(cluster.get_path("weir.zip"))
            .status()
            .unwrap()
            .success()
    );
    let findings = verify("weir.zip", &[]);
    assert!(findings.contains("at another site"), "{findings}");
}
