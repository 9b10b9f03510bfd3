"""An aged deployment on field links, with two gateways, an S3 archive and four cosigners."""

import argparse
import csv
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "benchmarks/year_ten"))
sys.path.append(str(Path(__file__).parents[1] / "field"))
sys.path.append(str(Path(__file__).parents[1] / "gateway"))

from answers import Answers
from clients import READER_FILES
from cluster import Cluster as GatewayCluster
from cosigners import start_cosigners
from feed_copy import HTTP_CLIENT
from laboratory import MTU, enter_namespace, require_condition
from links import BACKHAUL_NETWORK, PROFILES, RADIO_NETWORK, Network
from record import get_sensor_class
from recorded_cluster import Cluster, get_time_ms
from s3_server import run_s3_server

ARCHIVE = "s3://basin/archive"
GATEWAYS = ("gateway-0", "gateway-1")
GATEWAY_FILES = ("gateway/gateway.toml", "gateway/log.key", "gateway/replica.key")
SECOND_GATEWAY_ADDRESS = "127.0.0.1:1999"
CELL_SIZE = 7
STATION_PORT = 7300
AGED_SITES_PER_CELL = 3
# The aged sensors have lower numbers.
FIRST_SENSOR_NUMBER = 1_000
SETUP_TIMEOUT_S = 600
UPLOAD_THREAD_COUNT = 16
UNITS = {"stage": "m", "discharge": "m3/s", "temperature": "degC", "moisture": "%", "level": "m"}
# A tenth of the stations has this many times the sensors of each other one around it.
BUSY_STATION_WEIGHT = 4
FOREVER_MS = 2**62


class FieldDeployment:
    """Each station has a host of its own. This process and its commands run in the office."""

    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.generator = random.Random(f"{arguments.seed} deployment")
        # The host of each station that is to run.
        self.hosts = {f"station-{host}": host for host in range(arguments.stations)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # Guards `hosts` and `processes`.
        self.lock = threading.RLock()
        # The time of each station's last start, and the length of its log then.
        self.start_times_ms: dict[str, int] = {}
        self.log_offsets: dict[str, int] = {}
        self.captured_stations: set[str] = set()
        self.second_deployment = cluster.directory / "second-gateway"
        self.policy_path = cluster.directory / "policy.txt"

    def report_step(self, description: str) -> None:
        load = round(os.getloadavg()[0])
        self.cluster.record_event("step", description=description, load=load)
        print(f"{(get_time_ms() - self.start_ms) / 1000:4.0f} s, load {load:3}: {description}")

    def require_command(self, *arguments: object) -> str:
        result = self.cluster.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"`{arguments[0]}` exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start(self, stack: ExitStack) -> None:
        """Starts everything, and then limits the links. `stack` ends it all."""
        self.start_ms = get_time_ms()
        builder = stack.enter_context(self.start_builder())
        names = ("cellular", "narrow", "satellite")
        self.network = Network([PROFILES[self.generator.choice(names)] for _ in self.hosts], MTU)
        stack.callback(self.network.close)
        self.network.is_unlimited.value = True
        self.network.start()
        enter_namespace(Path(f"/run/netns/{self.network.prefix}-{self.network.office}"))
        self.report_step("the network is up")
        (self.cluster.directory / "s3").mkdir()
        self.s3_server = stack.enter_context(run_s3_server(self.cluster.directory / "s3"))
        os.environ.update(self.s3_server.environment, PASTNET=str(self.cluster.binary))
        self.load_history(builder)
        stack.callback(self.kill_children)
        with ThreadPoolExecutor(1) as executor:
            upload = executor.submit(self.upload_archive)
            self.start_members()
            self.add_relays()
            self.add_sensors()
            upload.result()
        cluster = GatewayCluster(self.cluster.directory)
        self.cosigners = stack.enter_context(start_cosigners(cluster, f"archive = '{ARCHIVE}'\n"))
        self.start_gateways()
        self.network.is_unlimited.value = False

    def kill_children(self) -> None:
        with self.lock:
            self.hosts.clear()
            for child in self.cluster.children:
                child.kill()

    def start_builder(self) -> subprocess.Popen[bytes]:
        arguments, deployment = self.arguments, self.cluster.deployment
        cell_count = arguments.stations // CELL_SIZE
        flags = ["--shape=basin", f"--cells={cell_count}"]
        # A member copies its old seals in steps of 256 seal intervals, back to the first record.
        flags += [f"--days={arguments.days}", f"--age-days={arguments.days}"]
        flags += [f"--sensors={AGED_SITES_PER_CELL * cell_count}", "--live-sensors=0"]
        flags += [f"--seal-interval-ms={1000 * arguments.seal_interval}"]
        flags += ["--first-addresses", str(BACKHAUL_NETWORK), str(RADIO_NETWORK)]
        return subprocess.Popen([arguments.builder, deployment, *flags])

    def load_history(self, builder: subprocess.Popen[bytes]) -> None:
        if builder.wait():
            raise RuntimeError(f"{builder.args!r} exited with {builder.returncode}")
        deployment = self.cluster.deployment
        self.answers = Answers(deployment)
        self.cells = {cell: list(members) for cell, members in enumerate(self.answers.cells)}
        self.cluster.record_event("aged", sensors=list(self.answers.sensors))
        for directory in (deployment / "run", self.cluster.directory / "hosts"):
            directory.mkdir(mode=0o700, exist_ok=True)
        self.report_step("generated the history")

    def upload_archive(self) -> None:
        """Moves the aged archive to the S3 server."""
        archive = self.cluster.deployment / "gateway/archive"

        def upload_file(path: Path) -> None:
            key = str(path.relative_to(archive.parent))
            put_object = partial(self.s3_server.put_object, key, path.read_bytes())
            require_condition(f"S3 stores {key}", put_object, SETUP_TIMEOUT_S)

        with ThreadPoolExecutor(UPLOAD_THREAD_COUNT) as executor:
            list(executor.map(upload_file, filter(Path.is_file, archive.rglob("*"))))
        shutil.rmtree(archive)
        self.report_step("the archive is on S3")

    def get_station_directory(self, name: str) -> Path:
        return self.cluster.directory / "hosts" / name

    def get_log_path(self, name: str) -> Path:
        return self.cluster.deployment / "run" / f"{name}.log"

    def list_bundles(self) -> list[str]:
        return sorted(path.name for path in self.cluster.deployment.glob("bundles/station-*"))

    def install_successors(self) -> None:
        """Exports each new bundle and starts it on its host. No command may hold the lock."""
        if not (names := self.list_bundles()):
            return
        # Without a quorum of every cell, `list` prints the local registry and fails.
        rows = csv.DictReader(self.cluster.run_command("list", "stations").stdout.splitlines())
        addresses = {row["id"]: IPv4Address(row["host"].split(":")[0]) for row in rows}
        for name in names:
            output_flag = f"--output={self.get_station_directory(name)}"
            self.require_command("export-station", f"--id={name}", output_flag)
            with self.lock:
                self.hosts[name] = int(addresses[name]) - int(BACKHAUL_NETWORK)
                self.start_process(name)
        self.report_step(f"installed {', '.join(names)}")

    def spawn_station(self, name: str, clock_offset_s: int = 0) -> subprocess.Popen[bytes]:
        directory, log_path = self.get_station_directory(name), self.get_log_path(name)
        self.start_times_ms[name] = get_time_ms()
        self.log_offsets[name] = log_path.stat().st_size if log_path.exists() else 0
        arguments = ["station", f"--directory={directory}"]
        if name in self.captured_stations:
            arguments = ["scenario-station", str(directory), str(directory / "timeline.json")]
        return self.cluster.start_process(
            log_path,
            *arguments,
            clock_offset_s=clock_offset_s,
            prefix=self.network.get_command_prefix(self.hosts[name]),
        )

    def start_process(self, name: str) -> None:
        """Starts the station or gateway `name`, unless it runs or has left its host."""
        with self.lock:
            if name in self.processes:
                return
            if name in self.hosts:
                self.processes[name] = self.spawn_station(name)
            elif name in GATEWAYS and self.hosts:
                flags = [f"--deployment={self.cluster.deployment}"]
                if name == GATEWAYS[1]:
                    flags = [f"--deployment={self.second_deployment}"]
                    flags.append(f"--listen={SECOND_GATEWAY_ADDRESS}")
                log_path = self.get_log_path(name)
                self.processes[name] = self.cluster.start_process(log_path, "gateway", *flags)

    def kill_process(self, name: str) -> None:
        with self.lock:
            if process := self.processes.pop(name, None):
                if process.poll() is not None:
                    detail = f"{name} exited with {process.returncode} without a fault"
                    self.cluster.record_violation("crash", detail)
                process.kill()
                process.wait()

    def remove_station(self, name: str) -> None:
        """Stops the station for good."""
        with self.lock:
            self.kill_process(name)
            del self.hosts[name]

    def capture_station(self, name: str, behaviours: list[str]) -> None:
        """Restarts the station with the hostile `behaviours` of docs/internals/scenarios.md."""
        directory, now_ms = self.get_station_directory(name), get_time_ms()
        number = int(re.findall(r"station = (\d+)", (directory / "station.toml").read_text())[0])
        fault = {"start_ms": now_ms, "end_ms": FOREVER_MS, "stations": [number], "sensors": []}
        fault["kind"] = {"kind": "capture", "behaviours": behaviours}
        timeline = {"seed": number, "start_ms": now_ms, "faults": [fault], "links": {}}
        timeline |= dict.fromkeys(("warm_up_end_ms", "end_ms", "deadline_ms"), FOREVER_MS)
        timeline |= {"has_uniform_reception": True, "has_radio_corruption": False}
        (directory / "timeline.json").write_text(json.dumps(timeline))
        with self.lock:
            self.kill_process(name)
            self.captured_stations.add(name)
            self.start_process(name)

    def list_members_catching_up(self, names: list[str]) -> list[str]:
        """Returns those of `names` that have a slot, and have not caught up since their start."""
        return [
            name
            for name in names
            if self.hosts[name] < CELL_SIZE * len(self.cells)
            and b"caught up" not in self.get_log_path(name).read_bytes()[self.log_offsets[name] :]
        ]

    def lacks_old_seals(self, name: str) -> bool:
        """Returns whether the station's last catch-up left a horizon, which it still has."""
        events = re.findall(
            r"horizon_ms=\d+|copied all old seals", self.get_log_path(name).read_text()
        )
        return not events or events[-1] not in ("horizon_ms=0", "copied all old seals")

    def install_stations(self, names: list[str]) -> None:
        for name in names:
            (self.cluster.deployment / "bundles" / name).rename(self.get_station_directory(name))
            self.start_process(name)
        require_condition(
            "the stations serve", lambda: not self.list_members_catching_up(names), SETUP_TIMEOUT_S
        )

    def start_members(self) -> None:
        self.install_stations([name for members in self.cells.values() for name in members])
        # `fleet` would restart an aged sensor at index 0, unless it is retired.
        flags = [f"--sensor={name}" for name in self.answers.sensors if "successor" in name]
        self.require_command("retire", *flags, "--reason=aged", "--yes")
        rows = csv.DictReader(self.require_command("list", "stations").splitlines())
        self.positions = {
            row["id"]: (float(row["latitude"]), float(row["longitude"]))
            for row in rows
            if row["id"] in self.hosts
        }
        self.report_step("the members serve")

    def draw_position(self, station: str, max_degrees: float) -> str:
        offsets = (self.generator.uniform(-max_degrees, max_degrees) for _ in range(2))
        return ",".join(
            f"{a + b:.5f}" for a, b in zip(self.positions[station], offsets, strict=True)
        )

    def add_relays(self) -> None:
        """Adds the stations that fill no cell. They are unreliable, so none hosts a successor."""
        names = [name for name in self.hosts if name not in self.positions]
        lines = ["id,latitude,longitude,host,radio address,reliability"]
        for name in names:
            position = self.draw_position(self.generator.choice(list(self.positions)), 0.02)
            networks = BACKHAUL_NETWORK, RADIO_NETWORK
            addresses = ",".join(f"{first + self.hosts[name]}:{STATION_PORT}" for first in networks)
            lines.append(f"{name},{position},{addresses},low")
        path = self.cluster.directory / "relays.csv"
        path.write_text("\n".join(lines) + "\n")
        if names:
            self.require_command("add", f"--stations-file={path}", "--relay-only", "--yes")
            self.install_stations(names)

    def add_sensors(self) -> None:
        lines, stations = ["id,latitude,longitude,sample period,variables,units"], [*self.positions]
        weights = [1 if index % 10 else BUSY_STATION_WEIGHT for index in range(len(stations))]
        anchors = self.generator.choices(stations, weights, k=self.arguments.sensors)
        for number, station in enumerate(anchors, FIRST_SENSOR_NUMBER):
            period_ms, variables = get_sensor_class(number)
            units = ";".join(UNITS[variable] for variable in variables.split(";"))
            position = self.draw_position(station, 0.015)
            lines.append(f"sensor-{number},{position},{period_ms}ms,{variables},{units}")
        path = self.cluster.directory / "sensors.csv"
        path.write_text("\n".join(lines) + "\n")
        self.require_command("add", f"--sensors-file={path}", "--yes")
        self.report_step("added the relays and sensors")

    def fetch_metric(self, url: str, name: str) -> list[float]:
        """Returns a gateway's samples of the metric `name`, or none while it does not answer."""
        try:
            with HTTP_CLIENT.open(f"{url}/metrics", timeout=SETUP_TIMEOUT_S) as response:
                text = response.read().decode()
        except OSError:
            return []
        pattern = rf"^pastnet_gateway_{name}(?:{{.*}})? (\S+)$"
        return [float(value) for value in re.findall(pattern, text, re.MULTILINE)]

    def start_gateway(self, number: int) -> None:
        self.start_process(GATEWAYS[number])
        fetch = partial(self.fetch_metric, self.gateway_urls[number], "replica_incomplete_sensors")
        description = f"the replica of {GATEWAYS[number]} is complete"
        require_condition(description, lambda: fetch() == [0] * len(self.cells), SETUP_TIMEOUT_S)
        self.report_step(description)

    def start_gateways(self) -> None:
        deployment = self.cluster.deployment
        config = (deployment / "deployment.toml").read_text()
        addresses = re.findall(r'gateway_address = "(.*)"', config)[0], SECOND_GATEWAY_ADDRESS
        self.gateway_urls = [f"http://{address}" for address in addresses]
        self.start_gateway(0)
        self.second_deployment.mkdir(mode=0o700)
        (self.second_deployment / "gateway").mkdir(mode=0o700)
        for name in (*READER_FILES, *GATEWAY_FILES):
            shutil.copy(deployment / name, self.second_deployment / name)
        self.start_gateway(1)
