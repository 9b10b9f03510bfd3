"""Runs a deployment of real processes in a directory."""

import json
import os
import random
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import Any

SAMPLE_FILE = Path(__file__).resolve().parents[2] / "samples" / "usgs_03287500_iv.rdb"
TIMEOUT_S = 180
MAX_LEASE_S = 30


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.gateway_directory = directory / "deployment" / "gateway"
        self.environment = {**os.environ, "PASTNET_DEPLOYMENT": str(directory / "deployment")}

    def try_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [os.environ["PASTNET"], *arguments]
        return subprocess.run(
            command,
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            check=False,
        )

    def run_command(self, *arguments: str) -> str:
        result = self.try_command(*arguments)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result.stdout

    def get_status(self) -> Any:  # noqa: ANN401
        return json.loads(self.try_command("status", "--json").stdout)

    def query_rows(self, *arguments: str) -> list[Any]:
        return [
            json.loads(line)
            for line in self.run_command("query", "--format", "jsonl", *arguments).splitlines()
        ]

    def wait_until_verified(self, *arguments: str) -> None:
        wait_until(
            "every reading is verified",
            lambda: {row["verdict"] for row in self.query_rows(*arguments)} == {"verified"},
        )

    def wait_for_new_proofs(self, delay_s: float) -> None:
        """Waits `delay_s`, and then until the gateway answers as of the time of this call.

        On a loaded machine its follower can take a lease, which makes a proof last longer.
        """
        start_time = time.time()
        url = self.get_status()["gateway_url"].rstrip("/") + "/api/v1/changes?from=now"
        time.sleep(delay_s)

        def has_new_proofs() -> bool:
            with suppress(OSError), urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
                as_of = json.load(response)["as_of"]
                return bool(as_of) and datetime.fromisoformat(as_of).timestamp() >= start_time
            return False

        wait_until("the gateway has new proofs", has_new_proofs)
        assert time.time() < start_time + delay_s + MAX_LEASE_S

    def write_gateway_file(self, name: str, text: str) -> Path:
        """Writes a file that only its owner can read."""
        self.gateway_directory.mkdir(exist_ok=True)
        path = self.gateway_directory / name
        path.touch(0o600)
        path.write_text(text)
        return path


@contextmanager
def create_cluster(directory: Path, *init_arguments: str) -> Iterator[Cluster]:
    """Runs `init`. On exit it stops whatever `up` has started."""
    cluster = Cluster(directory)
    cluster.run_command("init", "--testimony-interval", "1s", *init_arguments)
    try:
        yield cluster
    finally:
        cluster.try_command("down")


def wait_until(description: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.3)


def find_free_ports(count: int) -> list[int]:
    """Returns ports below 10000, where neither deployments nor outgoing connections take any."""
    ports: list[int] = []
    for port in random.sample(range(2000, 10000), 1000):
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.append(port)
        if len(ports) == count:
            return ports
    raise OSError(f"found {len(ports)} free ports; expected {count}")
