"""Runs the public commands against one deployment, and records events."""

import itertools
import json
import os
import subprocess
import threading
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import IO, Any

from history import RECORD_VERSION

# A slower command is a violation, and one that exceeds the second timeout ends the run.
COMMAND_TIMEOUT_S = 300
KILL_TIMEOUT_S = 900
YEAR_S = 365 * 86_400
# The dynamic linker expands `$LIB`.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def format_time(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms / 1000, UTC).isoformat(timespec="milliseconds")


def get_wrong_clock_environment(offset_s: int) -> dict[str, str]:
    """Returns the environment of a process whose wall clock is wrong by `offset_s`."""
    variables = {"LD_PRELOAD": FAKETIME_LIBRARY, "FAKETIME": f"{offset_s:+}"}
    return {**os.environ, **variables, "DONT_FAKE_MONOTONIC": "1"}


def check_clock_injection() -> None:
    """Raises unless a wrong clock takes effect: the linker only warns of a missing library."""
    environment = get_wrong_clock_environment(YEAR_S)
    time_s = int(subprocess.check_output(["date", "+%s"], env=environment))
    if time_s < time.time() + YEAR_S / 2:
        raise RuntimeError(f"{FAKETIME_LIBRARY} has no effect; install the package faketime")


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

    def create_response_path(self, interface: str) -> Path:
        path = self.record_directory / f"responses/{next(self.numbers)}-{interface}.csv"
        path.touch()
        return path

    def record_response(self, path: Path, start_ms: int, **fields: object) -> None:
        """Records that the rows in `path` answer a request that began at `start_ms`."""
        defaults = dict.fromkeys(("from_ms", "to_ms", "as_of_ms"), None)
        flags = dict.fromkeys(("is_complete", "is_final", "is_default_output"), False)
        name = str(path.relative_to(self.record_directory))
        self.record_event("response", file=name, start_ms=start_ms, **defaults | flags | fields)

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
            timeout=KILL_TIMEOUT_S,
        )
        summary = " ".join(map(str, arguments))[:200]
        if get_time_ms() - start_ms > 1000 * COMMAND_TIMEOUT_S:
            self.record_violation("liveness", f"{summary} took over {COMMAND_TIMEOUT_S} s")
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
        self, name: str, deployment: Path, *arguments: str, clock_offset_s: int = 0
    ) -> subprocess.Popen[bytes]:
        """Starts `fleet` or `sensor`, which appends its history to `NAME.jsonl` in the record."""
        history_path = self.record_directory / f"{name}.jsonl"
        flags = f"--deployment={deployment}", f"--history={history_path}"
        log_path = history_path.with_suffix(".log")
        return self.start_process(log_path, *arguments, *flags, clock_offset_s=clock_offset_s)

    def start_process(
        self, log_path: Path, *arguments: str, clock_offset_s: int = 0, prefix: Sequence[str] = ()
    ) -> subprocess.Popen[bytes]:
        """Starts `PREFIX pastnet ARGUMENTS`, which is killed at the end of the run."""
        environment = get_wrong_clock_environment(clock_offset_s) if clock_offset_s else None
        with log_path.open("ab") as log:
            process = subprocess.Popen(
                [*prefix, self.binary, *arguments], env=environment, stdout=log, stderr=log
            )
        self.children.append(process)
        return process

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json").stdout)
        return status
