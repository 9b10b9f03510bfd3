//! What the gateway says about a voided device.

use super::*;

#[test]
fn voided_device_is_listed_with_its_volume() {
    let header = "id,site,variables,units,parallel meter";
    let cluster = create_cluster_with(&format!(
        "{header}\npump-a,pumps,register,m3,yes\nprobe,field,moisture,%,yes"
    ));
    let run = |command: &str| cluster.run_ok(&Vec::from_iter(command.split(' ')));
    for (name, text) in [
        (
            "added.csv",
            format!(
                "{header}\npump-b,pumps,register,m3,yes\npump-c,field,register,m3,yes\npump-d,ranch,register,m3,yes"
            ),
        ),
        ("values.csv", "register\n500\n510\n530\n".to_owned()),
    ] {
        std::fs::write(cluster.get_path(name), text).unwrap();
    }
    run("key issue --role operator --name field --output field.key");
    let mut addition = cluster.build_command(&["add", "--sensors-file", "added.csv"]);
    assert!(
        (addition
            .env("PASTNET_OPERATOR_KEY", "field.key")
            .status()
            .unwrap())
        .success()
    );
    for name in ["pump-b", "pump-c", "pump-d"] {
        run(&format!(
            "replay values.csv --sensor {name} --column register"
        ));
    }
    let target = "/api/v1/voided?site=pumps&variable=register&kind=counter";
    let fetch_devices = || send_request(&cluster, target).parse_json()["devices"].clone();
    wait_until("an empty list", || fetch_devices() == serde_json::json!([]));

    run("key revoke --name field --void-from 2020-01-01T00:00:00Z --reason lost --yes");
    wait_until("the voided device", || {
        let device = &fetch_devices()[0];
        let volume = device["volume"].as_str().unwrap_or_default();
        device["name"] == "pump-b" && volume.starts_with("30.000000 m3")
    });

    // The other two were the only meters of their sites.
    for (site, name) in [("field", "pump-c"), ("ranch", "pump-d")] {
        for selection in [format!("site={site}&"), String::new()] {
            let target = format!("/api/v1/voided?{selection}variable=register&kind=counter");
            let body = send_request(&cluster, &target).body;
            let expected = format!(r#""name":"{name}","volume":"30.000000 m3"#);
            assert!(body.contains(&expected), "{target}: {body}");
        }
        let arguments = [
            "total",
            "--site",
            site,
            "--variable=register",
            "--kind=counter",
        ];
        let output = cluster.build_command(&arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        let expected = format!("{name:?} of site {site:?}, volume 30.000000 m3");
        assert!(message.contains(&expected), "{message}");
    }
}
