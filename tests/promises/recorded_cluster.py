"""Runs the public commands against one deployment, and records events."""

import itertools
import json
import os
import subprocess
import threading
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path
from typing import IO, Any

from history import RECORD_VERSION

COMMAND_TIMEOUT_S = 300
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def format_time(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms / 1000, UTC).isoformat(timespec="milliseconds")


class Cluster:
    """Thread-safe. `directory` holds `deployment` and receives `record`."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.deployment = directory / "deployment"
        self.record_directory = directory / "record"
        (self.record_directory / "responses").mkdir(parents=True)
        self.events = (self.record_directory / "events.jsonl").open("w", buffering=1)
        self.events_lock = threading.Lock()
        self.numbers = itertools.count()
        self.children: list[subprocess.Popen[bytes]] = []
        self.record_event("setup", version=RECORD_VERSION)

    def record_event(self, event: str, **fields: object) -> None:
        with self.events_lock:
            print(json.dumps({"event": event, "at_ms": get_time_ms(), **fields}), file=self.events)

    def record_violation(self, rule: str, detail: str) -> None:
        self.record_event("violation", rule=rule, detail=detail)

    def run_command(
        self, *arguments: object, output: IO[bytes] | None = None
    ) -> subprocess.CompletedProcess[str]:
        """Runs `pastnet ARGUMENTS`. The standard output goes to `output`, or into the result."""
        start_ms = get_time_ms()
        result = subprocess.run(
            [self.binary, *map(str, arguments)],
            env={**os.environ, "PASTNET_DEPLOYMENT": str(self.deployment)},
            stdin=subprocess.DEVNULL,
            stdout=output or subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )
        summary = " ".join(map(str, arguments))[:200]
        if "panicked" in result.stderr or result.returncode < 0:
            self.record_violation("crash", f"{summary}: {result.returncode}: {result.stderr}")
        self.record_event(
            "command",
            arguments=summary,
            start_ms=start_ms,
            exit_code=result.returncode,
            stderr=result.stderr[-600:],
        )
        return result

    def start_sensors(
        self, name: str, deployment: Path, *arguments: str
    ) -> subprocess.Popen[bytes]:
        """Starts `fleet` or `sensor`, which appends its history to `NAME.jsonl` in the record."""
        history_path = self.record_directory / f"{name}.jsonl"
        flags = f"--deployment={deployment}", f"--history={history_path}"
        return self.start_process(history_path.with_suffix(".log"), *arguments, *flags)

    def start_process(self, log_path: Path, *arguments: str) -> subprocess.Popen[bytes]:
        """Starts `pastnet ARGUMENTS`, which is killed at the end of the run."""
        with log_path.open("ab") as log:
            process = subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log)
        self.children.append(process)
        return process

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json").stdout)
        return status


def fetch_sensors_by_cell(gateway_url: str) -> dict[int, list[str]]:
    sensors_by_cell: dict[int, list[str]] = {}
    query: str | None = ""
    while query is not None:
        with HTTP_CLIENT.open(f"{gateway_url}/api/v1/sensors?limit=1000{query}") as response:
            page = json.load(response)
        for sensor in page["items"]:
            sensors_by_cell.setdefault(int(sensor["cell"]), []).append(sensor["id"])
        query = f"&after={page['next_after']}" if page["next_after"] else None
    return sensors_by_cell
