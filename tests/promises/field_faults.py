"""Faults on a `FieldDeployment`: the rounds of `faults.py`, captures and the loss of a region."""

import math
import random
import shutil
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

from clients import ATTEMPT_COUNT, Clients
from faults import FAULT_KINDS, TOLERATED_COUNT, FaultInjector, signal_process
from field_deployment import GATEWAYS, FieldDeployment
from recorded_cluster import YEAR_S, get_time_ms

FIELD_FAULT_KINDS = ("cut_off", "cut_off_quorum", "wrong_clocks")
CLOCK_OFFSETS_S = (-7200, -30, 30, 600, YEAR_S)
BEHAVIOURS = (
    ["fake_acks", "invalid_shares", "inject_candidates", "lie_about_times", "omit_rows"],
    ["drop_frames", "withhold", "answer_late", "forge_rows", "hostile_seals"],
    ["equivocate", "selective_testimony", "hide_declarations", "confirm_unsaved", "replay_frames"],
)
# The limit of docs/internals/year-ten.md for an empty member.
CATCH_UP_TIMEOUT_S = 120
# The next round then omits the cells that have a member which is still catching up.
ROUND_TIMEOUT_S = 20
OLD_SEALS_TIMEOUT_S = 240
QUORUM = 5
LOST_NEIGHBOR_COUNT = 5
# A packet that a link has accepted arrives within this time.
MAX_PACKET_DELAY_S = 2


class FieldInjector(FaultInjector):
    """`cells` has those of the rounds. The others have captured or lost members instead."""

    def __init__(
        self, deployment: FieldDeployment, sensors_by_cell: dict[int, list[str]], seed: int
    ) -> None:
        self.deployment = deployment
        super().__init__(deployment.cluster, sensors_by_cell, seed)
        self.has_recovered = threading.Event()
        self.overdue_stations: set[str] = set()
        self.fault_kinds = [*FAULT_KINDS, *FIELD_FAULT_KINDS]
        generator, cells = random.Random(f"{seed} reserved cells"), deployment.cells
        self.recovered_cell, *captured_cells = generator.sample(list(cells), 2 + len(cells) // 12)
        self.captured_members = {
            cell: generator.sample(cells[cell], 2 - number % 2)
            for number, cell in enumerate(captured_cells)
        }
        self.lost_stations = self.choose_lost_stations(generator)
        self.cells = {
            cell: members
            for cell, members in cells.items()
            if cell not in captured_cells and set(members).isdisjoint(self.lost_stations)
        }

    def choose_lost_stations(self, generator: random.Random) -> list[str]:
        """Returns three members of `recovered_cell`, and the stations nearest to the first one."""
        cells, positions = self.deployment.cells, self.deployment.positions
        names = generator.sample(cells[self.recovered_cell], TOLERATED_COUNT + 1)
        spared_cells = self.recovered_cell, *self.captured_members
        others = [name for cell in cells if cell not in spared_cells for name in cells[cell]]
        others.sort(key=lambda name: math.dist(positions[name], positions[names[0]]))
        return names + others[:LOST_NEIGHBOR_COUNT]

    def refresh_status(self) -> None:
        with self.deployment.lock:
            self.stations = {name: {} for name in self.deployment.hosts}
        # `damage_replica` kills the gateway itself.
        self.gateway_pid = None

    def get_station_directory(self, name: str) -> Path:
        return self.deployment.get_station_directory(name)

    def check_processes(self) -> None:
        with self.deployment.lock:
            for name, process in list(self.deployment.processes.items()):
                if process.poll() is not None:
                    self.deployment.kill_process(name)

    def signal_stations(self, names: list[str], signal_number: int) -> None:
        for name in names:
            if signal_number == signal.SIGKILL:
                self.deployment.kill_process(name)
            elif process := self.deployment.processes.get(name):
                signal_process(process.pid, signal_number)

    def resume_stations(self, names: list[str]) -> None:
        for name in names:
            if process := self.deployment.processes.get(name):
                process.send_signal(signal.SIGCONT)

    def start_temporary_station(
        self, name: str, clock_offset_s: int = 0
    ) -> subprocess.Popen[bytes]:
        return self.deployment.spawn_station(name, clock_offset_s)

    def start_stations(self) -> None:
        self.refresh_status()
        for name in [*self.stations, *GATEWAYS]:
            self.deployment.start_process(name)
        names = [name for members in self.cells.values() for name in members]
        self.wait_until_serving(names, ROUND_TIMEOUT_S)

    def wait_until_serving(self, names: list[str], timeout_s: float = CATCH_UP_TIMEOUT_S) -> None:
        """Also records each of `names` that has needed more than `CATCH_UP_TIMEOUT_S`."""
        deadline_s = time.monotonic() + timeout_s
        while names := self.deployment.list_members_catching_up(names):
            for name in set(names) - self.overdue_stations:
                if get_time_ms() - self.deployment.start_times_ms[name] > 1000 * CATCH_UP_TIMEOUT_S:
                    self.overdue_stations.add(name)
                    detail = f"{name} does not serve {CATCH_UP_TIMEOUT_S} s after its start"
                    self.cluster.record_violation("catch_up", detail)
            if time.monotonic() > deadline_s:
                return
            time.sleep(1)

    def wait_for_old_seals(self, names: list[str]) -> None:
        """Waits until a quorum of the members of each cell can answer about any time."""
        deadline_s = time.monotonic() + OLD_SEALS_TIMEOUT_S
        names_by_host = {self.deployment.hosts[name]: name for name in names}
        for cell, members in self.deployment.cells.items():
            hosts = (int(name.removeprefix("station-")) for name in members)
            honest_names = [names_by_host[host] for host in hosts if host in names_by_host]
            while sum(not self.deployment.lacks_old_seals(name) for name in honest_names) < QUORUM:
                if time.monotonic() > deadline_s:
                    detail = f"cell {cell} has no quorum with old seals in {OLD_SEALS_TIMEOUT_S} s"
                    self.cluster.record_violation("catch_up", detail)
                    break
                time.sleep(1)

    def damage_replica(self) -> None:
        self.deployment.kill_process(GATEWAYS[0])
        super().damage_replica()

    def inject_fault(self, cell: int, duration_s: float) -> None:
        kind = self.get_fault_kind(cell)
        if self.deployment.list_members_catching_up(self.cells[cell]):
            return
        # A member without its old seals still counts as a lost disk.
        if kind.endswith("_disk") and any(map(self.deployment.lacks_old_seals, self.cells[cell])):
            return
        if kind not in FIELD_FAULT_KINDS:
            super().inject_fault(cell, duration_s)
            return
        generator = self.create_generator(f"cell {cell}")
        names = generator.sample(self.cells[cell], TOLERATED_COUNT + (kind == "cut_off_quorum"))
        offsets_s = generator.sample(CLOCK_OFFSETS_S, len(names)) * (kind == "wrong_clocks")
        self.cluster.record_event("fault", kind=kind, cell=cell, stations=names, details=offsets_s)
        if offsets_s:
            self.signal_stations(names, signal.SIGKILL)
            processes = list(map(self.start_temporary_station, names, offsets_s))
            time.sleep(duration_s)
            for process in processes:
                process.kill()
                process.wait()
            return
        is_offline, hosts = self.deployment.network.is_offline, self.deployment.hosts
        for name in names:
            is_offline[hosts[name]] = True
        start_ms = get_time_ms() + 1000 * MAX_PACKET_DELAY_S
        time.sleep(duration_s)
        if kind == "cut_off_quorum":
            sensors = self.sensors_by_cell[cell]
            self.cluster.record_event("outage", sensors=sensors, start_ms=start_ms)
        for name in names:
            is_offline[hosts[name]] = False

    def disturb_office(self, duration_s: float) -> None:
        """Pauses the S3 server and kills a cosigner, then pauses and kills the second gateway."""
        server, cosigner = self.deployment.s3_server.process, self.deployment.cosigners[0]
        self.cluster.record_event("fault", kind="pause_s3_and_kill_cosigner")
        server.send_signal(signal.SIGSTOP)
        cosigner.stop()
        time.sleep(duration_s)
        server.send_signal(signal.SIGCONT)
        self.cluster.record_event("fault", kind="pause_and_kill_second_gateway")
        self.signal_stations([GATEWAYS[1]], signal.SIGSTOP)
        time.sleep(duration_s)
        self.resume_stations([GATEWAYS[1]])
        time.sleep(duration_s)
        self.deployment.kill_process(GATEWAYS[1])
        self.deployment.start_process(GATEWAYS[1])
        cosigner.start()

    def capture_members(self) -> None:
        number = 0
        for cell, names in self.captured_members.items():
            self.cluster.record_event("captured", sensors=self.sensors_by_cell[cell])
            for name in names:
                behaviours, number = BEHAVIOURS[number % len(BEHAVIOURS)], number + 1
                fields = {"cell": cell, "stations": [name], "details": behaviours}
                self.cluster.record_event("fault", kind="capture", **fields)
                self.deployment.capture_station(name, behaviours)

    def replace_captured_member(self, clients: Clients, cell: int, compromise_ms: int) -> None:
        """Declares the captured members of `cell`, and replaces the first one."""
        names, sensors = self.captured_members[cell], self.sensors_by_cell[cell]
        for name in names:
            declare = partial(clients.declare_compromise, "station", name, compromise_ms)
            if not any(declare() for _ in range(ATTEMPT_COUNT)):
                self.cluster.record_violation("liveness", f"cannot declare {name}")
        sample = random.sample(sensors, min(len(sensors), 50))
        clients.read_rows("exhibit", sample)
        flags = f"--id={names[0]}", f"--new-id={names[0]}b", "--reason=test", "--timeout=20s"
        self.change_stations(clients, "replace-station", *flags, "--yes", retired_name=names[0])
        clients.read_rows("query", sample)
        clients.read_rows("old_registry", sample)

    def change_stations(self, clients: Clients, *arguments: str, retired_name: str = "") -> None:
        """Repeats a command until it succeeds, and installs the successors after each attempt."""
        for _ in range(ATTEMPT_COUNT):
            with clients.change_lock:
                result = self.cluster.run_command(*arguments)
                if retired_name and f"{retired_name}b" in self.deployment.list_bundles():
                    self.deployment.remove_station(retired_name)
                if arguments[0] == "replace-region" and self.deployment.list_bundles():
                    self.has_recovered.set()
                self.deployment.install_successors()
            if result.returncode == 0:
                return
            time.sleep(3)
        self.cluster.record_violation("liveness", f"`{arguments[0]}` failed: {result.stderr}")

    def lose_region(self, clients: Clients, duration_s: float) -> None:
        """Destroys the `lost_stations`, and after `duration_s` follows docs/guide/lost-cell.md."""
        for name in self.lost_stations:
            self.deployment.remove_station(name)
            shutil.rmtree(self.get_station_directory(name))
        start_ms = get_time_ms()
        self.cluster.record_event("fault", kind="lose_region", stations=self.lost_stations)
        time.sleep(duration_s)
        sensors = self.sensors_by_cell[self.recovered_cell]
        self.cluster.record_event("outage", sensors=sensors, start_ms=start_ms)
        clients.recovered_sensors.update(sensors)
        # The recovery is alone at first. Each other step would wait for its quorum, and then fail.
        for names in (self.lost_stations[: TOLERATED_COUNT + 1], self.lost_stations):
            flags = "--lost", *names, "--reason=fire", "--timeout=10s", "--yes"
            self.change_stations(clients, "replace-region", *flags)
        for command in ("restore", "migrate"):
            self.change_stations(clients, command)
        self.deployment.report_step("the region is replaced")
