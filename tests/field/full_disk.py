#!/usr/bin/env python3
"""Checks what stations do on file systems without a free byte. Needs root and faketime.

Its argument is the pastnet binary. Run it in a mount namespace of its own.
"""

import csv
import errno
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

STATIONS = [f"station-{number}" for number in range(7)]
SENSOR_COUNT = 14
DISK_MIB = 90
TIMEOUT_S = 120
DECLARED_SENSOR = "sensor-3"


def wait_until(description: str, is_done: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline_s:
            sys.exit(f"timeout: expected that {description}")
        time.sleep(0.3)
    print(f"ok: {description}", flush=True)


def require_condition(description: str, is_true: object) -> None:
    if not is_true:
        sys.exit(f"expected that {description}")
    print(f"ok: {description}", flush=True)


class Filler:
    """Another program, which takes each byte that becomes free until only `free_mib` are left."""

    def __init__(self, directory: Path, free_mib: int) -> None:
        self.path, self.free_bytes = directory / "filler", free_mib << 20
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.fill_disk, daemon=True)
        self.thread.start()

    def fill_disk(self) -> None:
        with self.path.open("ab", buffering=0) as file:
            while not self.is_stopped.wait(0.5):
                try:
                    file.write(bytes(max(shutil.disk_usage(self.path).free - self.free_bytes, 0)))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise

    def remove(self) -> None:
        self.is_stopped.set()
        self.thread.join()
        self.path.unlink()


class Cell:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory, self.prefix = binary, directory, list[str]()
        self.history = directory / "history.jsonl"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.run_command("init", "--stations=7", f"--sensors={SENSOR_COUNT}", "--sample-period=1s")
        self.disks = [directory / "deployment/stations" / name for name in STATIONS]
        for disk in self.disks:
            original = disk.rename(directory / disk.name)
            disk.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", disk], check=True
            )
            shutil.copytree(original, disk, dirs_exist_ok=True)

    def build_command(self, subcommand: str, *arguments: str) -> list[str]:
        deployment = f"--deployment={self.directory}/deployment"
        return [*self.prefix, self.binary, subcommand, deployment, *arguments]

    def run_command(self, subcommand: str, *arguments: str) -> str:
        result = subprocess.run(
            self.build_command(subcommand, *arguments), capture_output=True, text=True
        )
        if result.returncode != 0 and subcommand != "status":
            sys.exit(f"{subcommand} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_process(self, subcommand: str, *arguments: str) -> subprocess.Popen[bytes]:
        self.processes.append(subprocess.Popen(self.build_command(subcommand, *arguments)))
        return self.processes[-1]

    def fetch_status(self) -> Any:  # noqa: ANN401
        return json.loads(self.run_command("status", "--json"))

    def wait_for_full_stations(self, names: list[str]) -> None:
        wait_until(
            f"status reports {len(names)} full disks",
            lambda: self.fetch_status()["problems"].get("disk_full", []) == names,
        )

    def load_events(self, kind: str) -> list[dict[str, Any]]:
        lines = self.history.read_text().split("\n")[:-1] if self.history.exists() else []
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def list_acked_sensors(self, from_s: float) -> set[str]:
        """Returns the sensors that have an ack for a reading from `from_s` on."""
        taken = self.load_events("taken")
        keys = {(it["sensor"], it["index"]) for it in taken if it["at_ms"] >= 1000 * from_s}
        return {
            it["sensor"] for it in self.load_events("acked") if (it["sensor"], it["index"]) in keys
        }

    def wait_for_acks(self, description: str) -> None:
        from_s = time.time()
        wait_until(description, lambda: len(self.list_acked_sensors(from_s)) == SENSOR_COUNT)

    def query_rows(self) -> dict[tuple[str, int], dict[str, str]]:
        rows = csv.DictReader(self.run_command("query", "--all").splitlines())
        return {(row["sensor"], int(row["index"])): row for row in rows}

    def has_verified(self, events: list[dict[str, Any]]) -> bool:
        rows = self.query_rows()
        verdicts = {DECLARED_SENSOR: ("verified", "tainted")}
        return all(
            rows.get((it["sensor"], it["index"]), {}).get("verdict")
            in verdicts.get(it["sensor"], ("verified",))
            for it in events
        )


def check_running_cell(cell: Cell) -> None:
    cell.run_command("up", "--no-gateway")
    stations = cell.fetch_status()["stations"]
    require_condition("status has each disk's date", all(it["disk_full_on"] for it in stations))
    # Each station is the only relay of two sensors.
    fleet = cell.start_process(
        "fleet", "--relays=1", f"--history={cell.history}", "--drain-timeout=120s"
    )
    cell.wait_for_acks("all sensors get acks")

    fillers = [Filler(cell.disks[0], 0)]
    cell.wait_for_full_stations(STATIONS[:1])
    cell.wait_for_acks("the full station still relays")
    early_readings = cell.load_events("acked")
    wait_until("the readings so far verify", lambda: cell.has_verified(early_readings))

    # Three have filled by themselves, and four have no free byte.
    fillers += [Filler(disk, 60 * (index < 3)) for index, disk in enumerate(cell.disks[1:])]
    cell.wait_for_full_stations(STATIONS)
    full_s = time.time()
    require_condition("a full cell serves reads", cell.has_verified(early_readings))
    arguments = [
        "--sensor",
        DECLARED_SENSOR,
        "--at=2020-01-01T00:00:00Z",
        "--reason=stolen",
        "--yes",
    ]
    cell.run_command("declare", *arguments)
    verdicts = {
        row["verdict"] for key, row in cell.query_rows().items() if key[0] == DECLARED_SENSOR
    }
    require_condition("a full cell stores a declaration", verdicts == {"tainted"})
    time.sleep(10)
    require_condition("a full cell acks nothing", not cell.list_acked_sensors(full_s))

    for filler in fillers:
        filler.remove()
    cell.wait_for_full_stations([])
    cell.wait_for_acks("the cell resumes")
    fleet.send_signal(signal.SIGTERM)
    require_condition("every reading is acked", fleet.wait() == 0)
    taken = cell.load_events("taken")
    wait_until(f"all {len(taken)} readings verify", lambda: cell.has_verified(taken))
    rows = cell.query_rows()
    values = ((rows[it["sensor"], it["index"]]["value"], it["values"][0]) for it in taken)
    require_condition("each has its value", all(shown == value for shown, value in values))
    pids = [[it["pid"] for it in state] for state in (stations, cell.fetch_status()["stations"])]
    require_condition("no station has stopped", pids[0] == pids[1])


def check_key_erasure(cell: Cell) -> None:
    """The stations start an hour later, and one of them without a free byte."""
    cell.run_command("down")
    filler, signer = Filler(cell.disks[0], 0), cell.disks[0] / "keys/signer"
    wait_until("the disk has no free byte", lambda: shutil.disk_usage(signer).free == 0)
    old_key = signer.read_bytes()
    # The program `faketime` fails if a killed process with the same id has left its semaphore.
    library = "/usr/$LIB/faketime/libfaketimeMT.so.1"
    cell.prefix = ["env", f"LD_PRELOAD={library}", "FAKETIME=+1h", "DONT_FAKE_MONOTONIC=1"]
    for name in STATIONS:
        cell.start_process("station", "--id", name)
    cell.wait_for_full_stations(STATIONS[:1])
    wait_until("the full station erases its key", lambda: signer.read_bytes() != old_key)
    filler.remove()
    wait_until(
        "it serves once it has space",
        lambda: {it["state"] for it in cell.fetch_status()["stations"]} == {"serving"},
    )


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cell = Cell(sys.argv[1], Path(directory))
        try:
            check_running_cell(cell)
            check_key_erasure(cell)
        finally:
            cell.run_command("down")
            for process in cell.processes:
                process.kill()
            subprocess.run(["umount", "--lazy", *cell.disks], check=True)


if __name__ == "__main__":
    main()
