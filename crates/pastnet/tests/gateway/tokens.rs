//! Issuing, expiry and revocation of tokens while the gateway runs.

use super::*;

/// Returns the token that `token issue` prints for `options`.
pub fn issue_token(cluster: &Cluster, options: &[&str]) -> String {
    let output = cluster.run_ok(&[&["token", "issue"], options].concat());
    output.lines().last().unwrap().to_owned()
}

fn open_request(cluster: &Cluster, token: &str, target: &str, version: &str) -> TcpStream {
    let address = cluster.open_deployment().get_gateway_address();
    let (mut stream, path) = (
        TcpStream::connect(address).unwrap(),
        target.replace(' ', "%20"),
    );
    let headers = format!("Host: {address}\r\nAuthorization: Bearer {token}\r\nConnection: close");
    write!(stream, "GET {path} HTTP/{version}\r\n{headers}\r\n\r\n").unwrap();
    stream
}

pub fn send_with_token(cluster: &Cluster, token: &str, target: &str) -> Response {
    read_response(open_request(cluster, token, target, "1.0"))
}

#[test]
fn tokens_start_and_end_without_a_restart_beside_those_of_tokens_file() {
    const STATIC_TOKEN: &str = "0123456789abcdef0123456789abcdef";
    let cluster = create_cluster_with(SENSORS);
    let get_status = |token: &str| send_with_token(&cluster, token, "/api/v1/sites").status;
    assert_eq!(send_request(&cluster, "/api/v1/sites").status, 200);
    let token = issue_token(&cluster, &["--name", "east", "--site", "007"]);
    assert_eq!(send_request(&cluster, "/api/v1/sites").status, 401);
    assert_eq!([&token, STATIC_TOKEN].map(get_status), [200, 401]);
    for (options, expected) in [
        ("--name east", "a valid token has the name"),
        ("--name x --site 7", "is not in the registry"),
        ("--name x --attribute owner:x", "no sensor has the value"),
        (
            "--name x --expires 2020-01-01T00:00:00Z",
            "not in the future",
        ),
    ] {
        let arguments = Vec::from_iter(["token", "issue"].into_iter().chain(options.split(' ')));
        assert!(
            cluster.run_failing(&arguments).contains(expected),
            "{options}"
        );
    }

    let directory = cluster.open_deployment().get_gateway_directory();
    let mut file = std::fs::OpenOptions::new();
    std::os::unix::fs::OpenOptionsExt::mode(file.create(true).write(true), 0o600);
    write!(
        file.open(directory.join("tokens")).unwrap(),
        "{STATIC_TOKEN}"
    )
    .unwrap();
    std::fs::write(directory.join("gateway.toml"), "tokens_file = 'tokens'").unwrap();
    stop_gateway(&cluster, common::Signal::TERM);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    assert_eq!([&token, STATIC_TOKEN].map(get_status), [200, 200]);

    let expiry = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(15);
    let expiry_text = format!("{expiry:.3}");
    let short_token = issue_token(&cluster, &["--name", "short", "--expires", &expiry_text]);
    assert!(get_status(&short_token) == 200 || jiff::Timestamp::now() >= expiry);
    cluster.run_ok(&["token", "revoke", "--name", "east"]);
    wait_until("the expiry time", || jiff::Timestamp::now() >= expiry);
    assert_eq!(
        [&token, &short_token, STATIC_TOKEN].map(get_status),
        [401, 401, 200]
    );
    let list = cluster.run_ok(&["token", "list"]);
    assert!(
        list.contains("\neast,revoked,007,") && list.contains("\nshort,expired,"),
        "{list}"
    );
    let stored = std::fs::read_to_string(directory.join("issued-tokens.json")).unwrap();
    assert!(!(stored + &list).contains(&token[token.len() - 32..]));
}

#[test]
fn revocation_ends_an_open_stream() {
    // Each row has the name, so that the response exceeds the buffers of the sockets.
    let site = "s".repeat(60);
    let cluster = Cluster::create_empty();
    let variables = Vec::from_iter((0..8).map(|index| format!("v{index}"))).join(";");
    let sensors = format!("id,site,variables\na,{site},{variables}\n");
    std::fs::write(cluster.get_path("sensors.csv"), sensors).unwrap();
    cluster.run_ok(&[
        "init",
        "--stations",
        "7",
        "--sensors-file",
        "sensors.csv",
        "--testimony-interval",
        "500ms",
    ]);
    cluster.run_ok(&["up", "--timeout", "120s"]);
    std::fs::write(
        cluster.get_path("values.csv"),
        format!("v0\n{}", "1\n".repeat(8000)),
    )
    .unwrap();
    cluster.run_ok(&[
        "replay",
        "values.csv",
        "--sensor",
        "a",
        "--column",
        "v0",
        "--variable",
        "v0",
    ]);
    wait_until_verified(&cluster);
    let streams = ["kept", "revoked"].map(|name| {
        let token = issue_token(&cluster, &["--name", name, "--site", &site]);
        let mut stream = open_request(
            &cluster,
            &token,
            "/api/v1/readings?sensor=a&format=jsonl",
            "1.1",
        );
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 200");
        stream
    });
    cluster.run_ok(&["token", "revoke", "--name", "revoked"]);
    let [kept, revoked] = streams.map(|mut stream| {
        let mut bytes = Vec::new();
        let is_complete =
            stream.read_to_end(&mut bytes).is_ok() && bytes.ends_with(b"\r\n0\r\n\r\n");
        (is_complete, bytes.len())
    });
    assert!(
        kept.0 && !revoked.0 && revoked.1 < kept.1 / 2,
        "{kept:?}, {revoked:?}"
    );
}
