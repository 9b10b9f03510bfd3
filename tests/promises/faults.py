"""Faults on the local station processes of the recorder's own deployment."""

import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import Clients
from recorded_cluster import YEAR_S, Cluster, get_time_ms

# With f = 3 a cell tolerates two faulty stations, and a third ends its quorum.
TOLERATED_COUNT = 2
FAULT_KINDS = [
    "kill",
    "pause",
    "empty_disk",
    "old_disk",
    "old_keys_and_disk",
    "corrupt_disk",
    "segmentless_disk",
    "quorum_loss",
    "clock_jump",
]


def signal_process(pid: int, signal_number: int) -> None:
    """Sends SIGKILL or SIGSTOP, and returns once the process no longer runs."""
    os.kill(pid, signal_number)
    expected_states = "ZX" if signal_number == signal.SIGKILL else "T"
    status = Path(f"/proc/{pid}/status")
    while True:
        try:
            paths = list(Path(f"/proc/{pid}/task").glob("*/stat"))
            states = [path.read_text().rpartition(") ")[2][0] for path in paths]
            # The list can omit running threads while others exit, so their number is compared.
            is_complete = not status.exists() or f"Threads:\t{len(paths)}\n" in status.read_text()
            if is_complete and all(state in expected_states for state in states):
                return
        except (FileNotFoundError, ProcessLookupError):
            pass
        time.sleep(0.005)


def corrupt_file(data_directory: Path, generator: random.Random) -> str:
    """Inverts a byte of, truncates or deletes one file with content. Returns a description."""
    paths = [path for path in data_directory.rglob("*") if path.is_file() and path.stat().st_size]
    path = generator.choice(sorted(paths))
    # The members of an aged deployment share their seals by hard links.
    shutil.copy(path, path.with_suffix(".copy"))
    path.with_suffix(".copy").replace(path)
    content = bytearray(path.read_bytes())
    # Logs are preallocated with zeros.
    offset = generator.randrange(len(content.rstrip(b"\0")) or 1)
    action = generator.choice(["invert", "invert", "truncate", "delete"])
    if action == "invert":
        content[offset] ^= 0xFF
        path.write_bytes(content)
    elif action == "truncate":
        os.truncate(path, offset)
    else:
        path.unlink()
    return f"{action} {path.relative_to(data_directory)} at {offset}"


class FaultInjector:
    """Runs rounds. In each, every cell suffers one fault, and then all stations are started."""

    def __init__(self, cluster: Cluster, sensors_by_cell: dict[int, list[str]], seed: int) -> None:
        self.cluster = cluster
        self.seed = seed
        self.sensors_by_cell = sensors_by_cell
        self.round_count = 0
        self.fault_kinds = FAULT_KINDS
        self.replica_faults = itertools.cycle(["corrupt", "restore", "corrupt", "delete"])
        self.refresh_status()

    def create_generator(self, purpose: str) -> random.Random:
        """Faults run concurrently, so each draws from a generator of its own."""
        return random.Random(f"{self.seed} {self.round_count} {purpose}")

    def refresh_status(self) -> None:
        status = self.cluster.get_status()
        self.gateway_pid: int | None = status["gateway_pid"]
        self.stations = {station["id"]: station for station in status["stations"]}
        self.cells: dict[int, list[str]] = {c["id"]: c["stations"] for c in status["cells"]}

    def start_stations(self) -> None:
        result = self.cluster.run_command("up", "--timeout=120s")
        self.refresh_status()
        if result.returncode:
            self.cluster.record_violation("liveness", f"`up` failed: {result.stderr}")

    def check_processes(self) -> None:
        """Records each member that stopped since the last round, when no fault was active."""
        previous_stations = self.stations
        self.refresh_status()
        if self.gateway_pid is None:
            self.cluster.record_violation("crash", "the gateway stopped without a fault")
        for name, station in self.stations.items():
            if station["pid"] is None and previous_stations.get(name, {}).get("pid"):
                self.cluster.record_violation("crash", f"{name} stopped without a fault")

    def signal_stations(self, names: list[str], signal_number: int) -> None:
        for name in names:
            if pid := self.stations[name]["pid"]:
                signal_process(pid, signal_number)

    def resume_stations(self, names: list[str]) -> None:
        for name in names:
            if pid := self.stations[name]["pid"]:
                os.kill(pid, signal.SIGCONT)

    def get_station_directory(self, name: str) -> Path:
        return Path(self.stations[name]["data_directory"]).parent

    def take_snapshot(self, name: str, snapshot: Path) -> None:
        self.signal_stations([name], signal.SIGSTOP)
        try:
            shutil.copytree(self.get_station_directory(name), snapshot)
        finally:
            self.resume_stations([name])

    def damage_disk(self, name: str, kind: str) -> str:
        """Kills the station and alters its files. Returns a description."""
        directory = self.get_station_directory(name)
        snapshot = self.cluster.directory / "snapshots" / name
        generator = self.create_generator(f"disk {name}")
        if kind.startswith("old_") and not snapshot.exists():
            self.take_snapshot(name, snapshot)
            time.sleep(generator.uniform(0.2, 2))
        self.signal_stations([name], signal.SIGKILL)
        if kind == "corrupt_disk":
            return corrupt_file(directory / "data", generator)
        if kind == "segmentless_disk":
            for path in list(directory.glob("data/*/segments/*/*")):
                path.unlink()
            return kind
        for part in ("data", "keys") if kind == "old_keys_and_disk" else ("data",):
            shutil.rmtree(directory / part)
            if kind.startswith("old_"):
                (snapshot / part).rename(directory / part)
        if kind.startswith("old_"):
            shutil.rmtree(snapshot)
        return kind

    def damage_replica(self) -> None:
        """Kills the gateway, alters its replica, and starts it again."""
        self.check_processes()
        if self.gateway_pid:
            signal_process(self.gateway_pid, signal.SIGKILL)
        replica = self.cluster.deployment / "gateway" / "replica"
        snapshot = self.cluster.directory / "snapshots" / "replica"
        if not snapshot.exists():
            shutil.copytree(replica, snapshot)
        kind = next(self.replica_faults)
        details = []
        if kind == "corrupt":
            generator = self.create_generator("replica")
            details = [corrupt_file(replica, generator) for _ in self.cells]
        else:
            shutil.rmtree(replica)
            if kind == "restore":
                snapshot.rename(replica)
        self.cluster.record_event("fault", kind=f"{kind}_replica", details=details)
        self.start_stations()

    def start_temporary_station(
        self, name: str, clock_offset_s: int = 0
    ) -> subprocess.Popen[bytes]:
        """Starts a process of the station `name`, which the caller must kill."""
        log_path = self.cluster.deployment / "run" / f"{name}-temporary.log"
        flag = f"--directory={self.get_station_directory(name)}"
        return self.cluster.start_process(log_path, "station", flag, clock_offset_s=clock_offset_s)

    def interrupt_recovery(self, name: str) -> None:
        """Starts the station, and kills it again at about the time of its catch-up."""
        with self.start_temporary_station(name) as process:
            time.sleep(0.02 * 50 ** self.create_generator(f"recovery {name}").random())
            process.kill()

    def run_with_wrong_clocks(self, cell: int, duration_s: float) -> None:
        """Restarts all members of `cell` with clocks that are a year ahead, then kills them."""
        names = self.cells[cell]
        self.signal_stations(names, signal.SIGKILL)
        start_ms = get_time_ms()
        self.cluster.record_event("fault", kind="clock_jump", cell=cell, stations=names)
        processes = [self.start_temporary_station(name, YEAR_S) for name in names]
        time.sleep(duration_s)
        for process in processes:
            process.kill()
            process.wait()
        sensors = self.sensors_by_cell.get(cell, [])
        self.cluster.record_event("outage", sensors=sensors, start_ms=start_ms)

    def get_fault_kind(self, cell: int) -> str:
        return self.fault_kinds[(cell + self.round_count) % len(self.fault_kinds)]

    def inject_fault(self, cell: int, duration_s: float) -> None:
        kind = self.get_fault_kind(cell)
        if kind == "clock_jump":
            self.run_with_wrong_clocks(cell, duration_s)
            return
        members, generator = self.cells[cell], self.create_generator(f"cell {cell}")
        names = generator.sample(members, TOLERATED_COUNT + (kind == "quorum_loss"))
        if kind == "corrupt_disk":
            # Corruption can stay undetected until a scrub, so it always affects the same slots.
            names = members[:TOLERATED_COUNT]
        elif kind.startswith("old_"):
            # One snapshot is as old as the run or the previous rollback, and one is seconds old.
            names = [members[-1], generator.choice(members[:-1])]
        if not (self.cluster.directory / "snapshots" / members[-1]).exists():
            self.take_snapshot(members[-1], self.cluster.directory / "snapshots" / members[-1])
        time.sleep(generator.uniform(0, duration_s / 3))
        is_paused = kind == "pause" or (kind == "quorum_loss" and generator.random() < 0.5)
        details = []
        if kind.endswith("_disk"):
            details = [self.damage_disk(name, kind) for name in names]
            self.interrupt_recovery(names[0])
        else:
            self.signal_stations(names, signal.SIGSTOP if is_paused else signal.SIGKILL)
        start_ms = get_time_ms()
        self.cluster.record_event("fault", kind=kind, cell=cell, stations=names, details=details)
        time.sleep(duration_s * 2 / 3)
        if kind == "quorum_loss":
            sensors = self.sensors_by_cell.get(cell, [])
            self.cluster.record_event("outage", sensors=sensors, start_ms=start_ms)
        if is_paused:
            self.resume_stations(names)

    def run_round(self, duration_s: float, is_blackout: bool) -> None:
        """With `is_blackout`, all stations are killed before the faulty ones have recovered."""
        self.check_processes()
        with ThreadPoolExecutor(len(self.cells)) as executor:
            list(executor.map(lambda cell: self.inject_fault(cell, duration_s), self.cells))
        if is_blackout:
            self.refresh_status()
            self.signal_stations(list(self.stations), signal.SIGKILL)
            start_ms = get_time_ms()
            self.cluster.record_event("fault", kind="blackout")
            time.sleep(duration_s)
            sensors = [name for names in self.sensors_by_cell.values() for name in names]
            self.cluster.record_event("outage", sensors=sensors, start_ms=start_ms)
        self.start_stations()
        self.round_count += 1

    def replace_station(self, clients: Clients, cell: int) -> None:
        """Declares a member of `cell` captured, kills another one, and replaces the first."""
        self.check_processes()
        retired, killed = self.create_generator(f"replacement {cell}").sample(self.cells[cell], 2)
        self.cluster.record_event("fault", kind="replace", cell=cell, stations=[retired, killed])
        clients.declare_compromise("station", retired, get_time_ms() - 20_000)
        self.signal_stations([killed], signal.SIGKILL)
        clients.replace_station(retired, self.sensors_by_cell.get(cell, []))
        self.start_stations()

    def replace_remote_station(self, clients: Clients, cell: int, host: str) -> None:
        """Declares a member of `cell` captured and starts its successor here, at `host`.

        The retired station keeps running.
        """
        retired = self.create_generator(f"replacement {cell}").choice(self.cells[cell])
        self.cluster.record_event("fault", kind="replace", cell=cell, stations=[retired])
        clients.declare_compromise("station", retired, get_time_ms() - 20_000)
        if clients.replace_station(retired, self.sensors_by_cell.get(cell, []), f"--host={host}"):
            directory = self.cluster.deployment / "bundles" / f"{retired}b"
            log_path = self.cluster.deployment / "run" / f"{retired}b.log"
            self.cluster.start_process(log_path, "station", f"--directory={directory}")
