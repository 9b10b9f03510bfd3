"""TLS, tokens and request limits, on loopback."""

import secrets
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import requests

from cluster import Cluster, create_cluster


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with create_cluster(tmp_path, "--stations", "7", "--sensors", "1") as cluster:
        yield cluster


def test_tls_and_tokens_protect_every_path(cluster: Cluster) -> None:
    token = secrets.token_hex(16)
    tokens_file = cluster.write_gateway_file("tokens", f"{token}\n")
    cluster.write_gateway_file(
        "gateway.toml", "tls_certificate = 'tls.pem'\ntls_key = 'tls.key'\ntokens_file = 'tokens'\n"
    )
    options = "-x509 -newkey rsa:2048 -nodes -subj /CN=gateway"
    options += " -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.pem"
    subprocess.run(
        ["openssl", "req", *options.split()],
        cwd=cluster.gateway_directory,
        check=True,
        capture_output=True,
    )
    tokens_file.chmod(0o644)
    assert "expected 0600" in cluster.try_command("gateway").stderr
    tokens_file.chmod(0o600)
    cluster.run_command("up")

    url = cluster.get_status()["gateway_url"]
    certificate = str(cluster.gateway_directory / "tls.pem")
    for path in [
        "/",
        "/metrics",
        "/openapi.json",
        "/sta/v1.1/Things",
        "/api/v1/readings?sensor=sensor-0",
    ]:
        assert requests.get(url + path, verify=certificate).status_code == 401
        assert (
            requests.get(url + path, verify=certificate, auth=("user", token[::-1])).status_code
            == 401
        )
        assert requests.get(url + path, verify=certificate, auth=("user", token)).status_code == 200
        assert (
            requests.get(
                url + path, verify=certificate, headers={"Authorization": f"Bearer {token}"}
            ).status_code
            == 200
        )
    with pytest.raises(requests.ConnectionError):
        requests.get(url.replace("https://", "http://"))
    assert token not in (cluster.directory / "deployment" / "run" / "gateway.log").read_text()


def test_writes_foreign_hosts_and_oversized_requests_are_refused(cluster: Cluster) -> None:
    cluster.run_command("up")
    url = cluster.get_status()["gateway_url"]
    assert requests.post(f"{url}/sta/v1.1/Things", json={}).status_code == 405
    assert requests.get(url, headers={"Host": "gateway.example"}).status_code == 403
    assert requests.get(f"{url}/api/v1/sensors?search={'a' * 40_000}").status_code == 414
