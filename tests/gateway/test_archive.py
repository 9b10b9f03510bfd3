"""The archive on an S3 server, with RFC 3161 tokens."""

import itertools
import json
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import requests

from cluster import Cluster, create_cluster, wait_until
from s3_server import run_s3_server
from timestamp_authority import TimestampAuthority

LOCATION = "s3://basin/archive"


@pytest.fixture
def s3_environment(tmp_path: Path) -> Iterator[dict[str, str]]:
    with run_s3_server(tmp_path) as server:
        yield server.environment


def configure_gateway(cluster: Cluster, location: str, url: str, root_certificate: Path) -> None:
    authority = f"[[timestamp_authorities]]\nname = 'local'\nurl = '{url}'\n"
    authority += f"root_certificates = '{root_certificate}'\n"
    cluster.write_gateway_file("gateway.toml", f"archive = '{location}'\n{authority}")


def test_an_anchored_exhibit_comes_from_s3_with_the_cell_gone(
    tmp_path: Path, s3_environment: dict[str, str]
) -> None:
    authority = TimestampAuthority(tmp_path / "authority", "-newkey ec -pkeyopt group:P-384")
    with create_cluster(
        tmp_path,
        "--stations",
        "7",
        "--sensors",
        "20",
        "--sample-period",
        "500ms",
        "--seal-interval",
        "3s",
    ) as cluster:
        cluster.environment |= s3_environment
        configure_gateway(cluster, LOCATION, authority.start_server(), authority.root_certificate)
        cluster.run_command("up")
        root = cluster.get_status()["root_fingerprint"]
        cluster.run_command("fleet", "--duration", "10s")
        cluster.wait_until_verified("--all")
        row_count = len(cluster.query_rows("--sensor", "sensor-7"))

        def count_anchored_readings() -> int:
            shutil.rmtree(tmp_path / "exhibit", ignore_errors=True)
            if cluster.try_command(
                "exhibit",
                "--sensor",
                "sensor-7",
                "--archive",
                LOCATION,
                "--root",
                root,
                "--output",
                "exhibit",
            ).returncode:
                return 0
            roots = str(authority.root_certificate)
            result = cluster.try_command(
                "verify", "exhibit", "--root", root, "--timestamp-roots", roots, "--json"
            )
            anchors = json.loads(result.stdout)["anchors"]
            is_anchored = 0 < anchors["reading_count"] == anchors["verified_reading_count"]
            assert result.returncode == (0 if is_anchored else 3)
            assert anchors["rejected_token_count"] == 0
            return int(anchors["reading_count"])

        wait_until(
            "every reading is archived and anchored", lambda: count_anchored_readings() >= row_count
        )
        assert cluster.get_status()["last_anchor_ms"] is not None
        expected = cluster.run_command("query", "--sensor", "sensor-7")
        cluster.run_command("down")
        shutil.rmtree(tmp_path / "deployment")
        assert count_anchored_readings() >= row_count
        assert (tmp_path / "exhibit" / "readings.csv").read_text() == expected


def test_requests_are_paced_and_only_tokens_under_the_configured_root_are_stored(
    tmp_path: Path,
) -> None:
    authority, other = (
        TimestampAuthority(tmp_path / "authority"),
        TimestampAuthority(tmp_path / "other"),
    )
    with create_cluster(
        tmp_path,
        "--stations",
        "7",
        "--sensors",
        "2",
        "--sample-period",
        "500ms",
        "--seal-interval",
        "2s",
    ) as cluster:
        archive, url = cluster.gateway_directory / "archive", authority.start_server()
        configure_gateway(cluster, "archive", url, other.root_certificate)
        cluster.run_command("up")
        cluster.run_command("fleet", "--duration", "6s")
        wait_until("the authority is asked", lambda: bool(authority.request_times_s))
        first_request_ms = time.time() * 1000
        wait_until("a failed request is retried", lambda: len(authority.request_times_s) >= 2)
        wait_until(
            "checkpoints are stored without tokens", lambda: any(archive.rglob("*.checkpoint"))
        )
        assert not any(archive.rglob("*.anchor"))
        metrics = requests.get(cluster.get_status()["gateway_url"] + "/metrics").text
        assert 'archive_failures_total{step="tokens"}' in metrics
        assert 'unanchored_seals{authority="local"} 0' not in metrics
        # Only a pass that counts as complete lets the next one skip the history.
        assert cluster.get_status()["last_archived_ms"] > first_request_ms

        cluster.run_command("down")
        failed_request_count = len(authority.request_times_s)
        configure_gateway(cluster, "archive", url, authority.root_certificate)
        cluster.run_command("up")
        seal_count = len(list(archive.rglob("*.seal")))
        wait_until(
            "every seal has a token", lambda: len(list(archive.rglob("*.anchor"))) == seal_count
        )
        assert seal_count > 1
        assert len(authority.request_times_s) == failed_request_count + 1
        for earlier_s, later_s in itertools.pairwise(authority.request_times_s):
            assert later_s - earlier_s >= 15
        anchor = next(archive.rglob("*.anchor")).read_bytes()
        (authority.directory / "token.tst").write_bytes(anchor[10 + 32 * anchor[9] :])
        assert b"TSA" in authority.run_openssl("ts -reply -token_in -token_out -text -in token.tst")

        cluster.run_command("down")
        truncated, altered = sorted(archive.rglob("*.anchor"))[:2]
        truncated.write_bytes(truncated.read_bytes()[:12])
        altered.write_bytes(altered.read_bytes()[:-4] + bytes(4))
        cluster.run_command("up")
        for path in (truncated, altered):
            pattern = path.name.split(".")[0] + ".*.anchor"
            wait_until(
                f"{path.name} has a replacement",
                lambda pattern=pattern: len(list(archive.rglob(pattern))) == 2,
            )
