"""The public log of a real deployment, with real cosigners."""

import json
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any

import requests

from cluster import Cluster, create_cluster, find_free_ports, wait_until
from cosigners import run_program, start_cosigners
from test_archive import LOCATION, s3_environment  # noqa: F401


def create_sealing_cluster(directory: Path) -> AbstractContextManager[Cluster]:
    options = "--stations 7 --sensors 3 --sample-period 500ms --seal-interval 3s"
    return create_cluster(directory, *options.split())


def get_progress(cluster: Cluster) -> Any:  # noqa: ANN401
    path = cluster.gateway_directory / "log-progress.json"
    return json.loads(path.read_text()) if path.exists() else {}


def find_log(cluster: Cluster) -> str:
    return cluster.run_command("cosigning").split()[6]


def list_logged_keys(log: Path) -> list[bytes]:
    """Returns the type and the commitment or id of each entry."""
    size, keys = int((log / "checkpoint").read_text().split("\n")[1]), []
    for index in range((size + 255) // 256):
        width = size - 256 * index
        suffix = f".p/{width}" if width < 256 else ""
        bundle = (log / f"tile/entries/{index:03}{suffix}").read_bytes()
        while bundle:
            keys.append(bundle[2:35])
            bundle = bundle[2 + int.from_bytes(bundle[:2]) :]
    return keys


def wait_until_logged(cluster: Cluster) -> int:
    """Waits until each archived seal and record has one cosigned entry, and returns their count."""
    log = Path(find_log(cluster))

    def is_logged() -> bool:
        if not (log / "checkpoint").exists():
            return False
        keys = list_logged_keys(log)
        assert len(keys) == len(set(keys))
        records = {path.name[:64] for path in log.parent.glob("registry/*.record")}
        seals = [
            *log.parent.glob("*/segments/*/*.seal"),
            *log.parent.glob("*/segments/*/*.unsigned"),
        ]
        progress = get_progress(cluster)
        return (
            {key[1:].hex() for key in keys if key[0] == 3} == records
            and len(keys) == len(records) + len(seals) > len(records)
            and (not progress["cosigners"] or progress["cosigned_entry_count"] == len(keys))
        )

    wait_until("the archive is logged", is_logged)
    return len(list_logged_keys(log))


def run_fleet(cluster: Cluster) -> None:
    cluster.run_command("fleet", "--duration", "5s")
    cluster.wait_until_verified("--all")


def stop_gateway(cluster: Cluster) -> None:
    os.kill(cluster.get_status()["gateway_pid"], signal.SIGKILL)
    wait_until("the gateway has stopped", lambda: cluster.get_status()["gateway_pid"] is None)


def remove_log(cluster: Cluster) -> None:
    """Leaves the archive as earlier releases wrote it."""
    log = Path(find_log(cluster))
    shutil.rmtree(log)
    (log.parent / "log-salter").unlink()
    shutil.rmtree(cluster.gateway_directory / "log-mirror")
    (cluster.gateway_directory / "log.key").unlink()


def try_audit(cluster: Cluster, location: str, *options: str) -> subprocess.CompletedProcess[str]:
    arguments = ["--log", location, "--policy", "policy.txt", "--deployment", "absent"]
    return cluster.try_command("audit", *arguments, *options)


def run_audit(cluster: Cluster, location: str, *options: str) -> str:
    result = try_audit(cluster, location, *options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_a_district_follows_the_log_of_an_upgraded_archive_over_http(tmp_path: Path) -> None:
    with create_sealing_cluster(tmp_path) as cluster:
        cluster.run_command("up")
        run_fleet(cluster)
        wait_until_logged(cluster)
        stop_gateway(cluster)
        remove_log(cluster)

        token = secrets.token_hex(32)
        cluster.write_gateway_file("tokens", token)
        with start_cosigners(cluster, "tokens_file = 'tokens'\n"):
            cluster.run_command("up")
            wait_until_logged(cluster)
            cluster.run_command("exhibit", "--sensor", "sensor-1", "--output", "exhibit")
            url = cluster.get_status()["gateway_url"] + "/log"
            assert "PASTNET_TOKEN" in try_audit(cluster, url).stderr
            cluster.environment["PASTNET_TOKEN"] = token
            output = run_audit(cluster, url, "--exhibit", "exhibit", "--mirror", "mirror")
            assert "0 new record(s) concern the 1 watched sensor(s)" in output

            def declare_sensor(name: str) -> str:
                options = ["--sensor", name, "--at", "now", "--reason", "Secret cause", "--yes"]
                return cluster.run_command("declare", *options).split()[-1]

            other_id, record_id = declare_sensor("sensor-2"), declare_sensor("sensor-1")
            outputs = []

            def is_reported() -> bool:
                outputs.append(run_audit(cluster, url, "--mirror", "mirror"))
                return record_id in outputs[-1]

            wait_until("the audit reports the declaration", is_reported)
            assert other_id not in "".join(outputs)
            assert "It can change the past" in outputs[-1]
            assert record_id not in run_audit(cluster, url)
            assert record_id in run_audit(cluster, url, "--exhibit", "exhibit")
            run_audit(cluster, "mirror", "--state", "other.json")
            files = [path for path in Path(find_log(cluster)).rglob("*") if path.is_file()]
            assert not any(
                re.search(rb"sensor-\d|station-\d|Secret", path.read_bytes()) for path in files
            )
            headers = {"Authorization": f"Bearer {token}"}
            assert (
                requests.get(f"{url}/tile/..%2F..%2Flog-salter", headers=headers).status_code == 404
            )

            stop_gateway(cluster)
            policy = tmp_path / "policy.txt"
            policy.write_text(policy.read_text().replace("head-age 1d", "head-age 1s"))
            wait_until(
                "the log is stale", lambda: "stale" in try_audit(cluster, find_log(cluster)).stderr
            )


def test_failing_cosigners_delay_nothing_and_show_as_lag(tmp_path: Path) -> None:
    with create_sealing_cluster(tmp_path) as cluster, start_cosigners(cluster) as cosigners:
        cosigners[0].stop()
        # The port accepts connections, and answers none.
        with socket.create_server(("127.0.0.1", cosigners[0].port)):
            cluster.run_command("up")
            run_fleet(cluster)
            wait_until_logged(cluster)
            run_audit(cluster, find_log(cluster))
            assert "example.org/0: it does not answer" in cluster.try_command("status").stdout

        cosigners[1].stop()
        size = wait_for_missed_quorum(cluster)
        run_fleet(cluster)
        wait_until("the log grows", lambda: get_progress(cluster)["entry_count"] > size)
        status = cluster.get_status()
        progress = status["public_log"]
        assert progress["cosigned_entry_count"] < progress["entry_count"]
        metrics = requests.get(status["gateway_url"] + "/metrics").text
        sample = re.search(r"^pastnet_gateway_log_up_to_date_timestamp_seconds (.*)", metrics, re.M)
        assert sample is not None
        assert round(float(sample[1]) * 1000) == progress["up_to_date_ms"]
        assert f"It has {progress['cosigned_entry_count']} entries" in run_audit(
            cluster, find_log(cluster)
        )

        # The lag outlasts a restart, and is a problem after five minutes.
        stop_gateway(cluster)
        progress["up_to_date_ms"] = int(time.time() * 1000) - 301_000
        cluster.write_gateway_file("log-progress.json", json.dumps(progress))
        cluster.run_command("up")
        assert "log_overdue" in cluster.get_status()["problems"]
        for cosigner in cosigners[:2]:
            cosigner.start()
        wait_until_logged(cluster)
        wait_until("the deployment is healthy", lambda: not cluster.get_status()["problems"])


def wait_for_missed_quorum(cluster: Cluster) -> int:
    """Returns the size of the log."""
    wait_until("the quorum is missed", lambda: "majority" in str(get_progress(cluster)["error"]))
    return int(get_progress(cluster)["entry_count"])


def test_a_restored_gateway_waits_for_a_districts_mirror(tmp_path: Path) -> None:
    with create_sealing_cluster(tmp_path) as cluster, start_cosigners(cluster) as cosigners:
        cluster.run_command("up")
        run_fleet(cluster)
        wait_until_logged(cluster)
        stop_gateway(cluster)
        backup, log = tmp_path / "backup", find_log(cluster)
        shutil.copytree(
            cluster.gateway_directory, backup, ignore=shutil.ignore_patterns("replica*")
        )
        backup_size = len(list_logged_keys(Path(log)))
        cluster.run_command("up")
        run_fleet(cluster)
        wait_until("the log grows", lambda: wait_until_logged(cluster) > backup_size)
        stop_gateway(cluster)

        # The archive alone gets its entries back from the gateway's own mirror.
        run_audit(cluster, log)
        shutil.rmtree(cluster.gateway_directory / "archive")
        shutil.copytree(backup / "archive", cluster.gateway_directory / "archive")
        assert "ROLLBACK" in try_audit(cluster, log).stderr
        cluster.run_command("up")
        wait_until("the log is back", lambda: try_audit(cluster, log).returncode == 0)

        def is_mirrored() -> bool:
            size = wait_until_logged(cluster)
            stop_gateway(cluster)
            options = ["list-logs", "-db", cosigners[0].directory / "litewitness.db"]
            known_size = json.loads(run_program("witnessctl", *options))["size"]
            output = run_audit(cluster, log, "--mirror", "mirror")
            if known_size == size and f"It has {size} entries" in output:
                return True
            cluster.run_command("up")
            return False

        wait_until("the mirror has every cosigned entry", is_mirrored)
        shutil.rmtree(cluster.gateway_directory)
        shutil.copytree(backup, cluster.gateway_directory)
        cluster.run_command("up")
        run_fleet(cluster)
        wait_until("the log waits", lambda: "copy a current mirror" in str(get_progress(cluster)))
        assert len(list_logged_keys(Path(log))) == backup_size
        assert "copy a current mirror" in cluster.try_command("status").stdout
        stop_gateway(cluster)
        shutil.copytree(tmp_path / "mirror", log, dirs_exist_ok=True)
        cluster.run_command("up")
        wait_until_logged(cluster)
        wait_until(
            "the audit has new entries", lambda: ", 0 of them" not in run_audit(cluster, log)
        )
        assert not any(it["error"] for it in get_progress(cluster)["cosigners"].values())


@contextmanager
def run_second_gateway(cluster: Cluster, directory: Path) -> Iterator[Cluster]:
    """Runs a gateway with the keys and settings of `cluster`, and a directory of its own."""
    second = Cluster(directory)
    second.environment = {
        **cluster.environment,
        "PASTNET_DEPLOYMENT": str(directory / "deployment"),
    }
    second.gateway_directory.mkdir(parents=True)
    for name in ["deployment.toml", "registry", "reader.key", "gateway/gateway.toml"]:
        shutil.copy(cluster.directory / "deployment" / name, directory / "deployment" / name)
    command = [os.environ["PASTNET"], "gateway", "--listen", f"127.0.0.1:{find_free_ports(1)[0]}"]
    with (
        (directory / "gateway.log").open("w") as log,
        subprocess.Popen(command, env=second.environment, stderr=log) as process,
    ):
        try:
            yield second
        finally:
            process.kill()


def test_two_gateways_share_a_log_on_s3_while_one_crashes(
    tmp_path: Path,
    s3_environment: dict[str, str],  # noqa: F811
) -> None:
    with create_sealing_cluster(tmp_path) as cluster:
        cluster.environment |= s3_environment
        with start_cosigners(cluster, f"archive = '{LOCATION}'\n"):
            cluster.run_command("up")
            log = find_log(cluster)
            wait_until("the log has started", lambda: try_audit(cluster, log).returncode == 0)
            with run_second_gateway(cluster, tmp_path / "second") as second:
                wait_until(
                    "the key is missed", lambda: "copy that file" in str(get_progress(second))
                )
                shutil.copy(cluster.gateway_directory / "log.key", second.gateway_directory / "new")
                (second.gateway_directory / "new").rename(second.gateway_directory / "log.key")
                for _ in range(3):
                    cluster.run_command("fleet", "--duration", "5s")
                    stop_gateway(cluster)
                    cluster.run_command("up")

                def is_settled() -> bool:
                    first, other = get_progress(cluster), get_progress(second)
                    return all(
                        it["error"] is None
                        and it["cosigned_entry_count"] == first["entry_count"]
                        and not any(cosigner["error"] for cosigner in it["cosigners"].values())
                        for it in [first, other]
                    )

                wait_until("both gateways have the same cosigned log", is_settled)
            run_audit(cluster, log, "--full", "--mirror", "mirror")
            keys = list_logged_keys(tmp_path / "mirror")
            assert len(keys) == len(set(keys))
            assert sum(key[0] == 1 for key in keys) >= 3


def test_the_closed_months_of_an_archive_without_a_log_are_logged(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    options = "--shape=long --days=70 --cells=1 --sensors=9 --full-sensors=0 --no-archive"
    run_program(os.environ["HISTORY_BUILDER"], tmp_path / "deployment", *options.split())
    archive = cluster.gateway_directory / "archive"
    try:
        cluster.run_command("up", "--timeout", "300s")
        # No pass lists the seals of a finished month again.
        wait_until("a month is finished", lambda: any(archive.rglob("*.0.month")))
        stop_gateway(cluster)
        remove_log(cluster)
        cluster.run_command("up", "--timeout", "300s")
        wait_until("the months are swept", lambda: Path(find_log(cluster), "swept/0").exists())
        assert wait_until_logged(cluster) > 30 * 24
    finally:
        cluster.try_command("down")
