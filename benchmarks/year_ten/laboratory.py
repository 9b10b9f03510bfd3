"""An aged deployment on real processes, each station behind an uplink of its own."""

import argparse
import csv
import ctypes
import json
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from math import inf
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

sys.path.append(str(Path(__file__).parents[2] / "tests/field"))

from answers import DAY_MS, Answers, format_time
from links import BACKHAUL_NETWORK, PROFILES, RADIO_NETWORK, Network

CLONE_NEWNET = 0x40000000
MTU = 1400
POLL_INTERVAL_S = 0.2
# For what precedes a measurement, such as the first copy of the history into a gateway.
SETUP_TIMEOUT_S = 3600
GATEWAY = "gateway"


def enter_namespace(path: Path) -> None:
    """Moves this thread, and the threads and processes that it starts later, to a network
    namespace.
    """
    with path.open() as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"cannot enter the namespace {path}")


def wait_until(is_done: Callable[[], object], timeout_s: float) -> float:
    """Returns the seconds until `is_done` returns a true value, or infinity after `timeout_s`."""
    start_s = time.monotonic()
    while not is_done():
        if time.monotonic() - start_s > timeout_s:
            return inf
        time.sleep(POLL_INTERVAL_S)
    return time.monotonic() - start_s


def require_condition(description: str, is_done: Callable[[], object], timeout_s: float) -> None:
    if wait_until(is_done, timeout_s) == inf:
        raise TimeoutError(f"timeout after {timeout_s} s: expected that {description}")


class Laboratory:
    """Station `station-N` runs on host N. This process enters the office, as do its commands."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.deployment = directory / "deployment"
        self.archive = self.deployment / "gateway/archive"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.timeout_s: float = options.timeout_s

    def generate_history(self, *arguments: object) -> None:
        addresses = ["--first-addresses", BACKHAUL_NETWORK, RADIO_NETWORK]
        words = [self.options.builder, self.deployment, *addresses, *arguments]
        subprocess.run([str(word) for word in words], check=True, stdout=sys.stderr)
        self.answers = Answers(self.deployment)
        names = [name for members in self.answers.cells for name in members]
        self.hosts = {name: int(name.removeprefix("station-")) for name in names}
        self.cells = self.answers.cells
        config = (self.deployment / "deployment.toml").read_text()
        self.gateway_url = "http://" + re.findall(r'gateway_address = "(.*)"', config)[0]

    @contextmanager
    def run_stations(self, profile: str) -> Iterator[None]:
        """Starts the network and all stations, and stops every process of the laboratory at the
        end.
        """
        self.network = Network([PROFILES[profile]] * len(self.hosts), MTU)
        with open("/proc/thread-self/ns/net") as original_namespace:
            try:
                self.network.start()
                enter_namespace(Path(f"/run/netns/{self.network.prefix}-{self.network.office}"))
                with self.lift_link_limits():
                    for name in self.hosts:
                        self.start_station(name)
                    self.require_catch_up(*self.hosts)
                yield
            finally:
                for name in list(self.processes):
                    self.stop_process(name)
                enter_namespace(Path(f"/proc/self/fd/{original_namespace.fileno()}"))
                self.network.close()

    @contextmanager
    def lift_link_limits(self) -> Iterator[None]:
        """Removes the links' delay, loss and rate, for a step that is not measured."""
        was_unlimited, self.network.is_unlimited.value = self.network.is_unlimited.value, True
        try:
            yield
        finally:
            self.network.is_unlimited.value = was_unlimited

    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        words = [self.options.binary, subcommand, "--deployment", self.deployment, *arguments]
        return [str(word) for word in words]

    def run_command(self, subcommand: str, *arguments: object, timeout_s: float = 0) -> str:
        """Returns the output of a command that must succeed."""
        result = subprocess.run(
            self.build_command(subcommand, *arguments),
            capture_output=True,
            text=True,
            timeout=timeout_s or SETUP_TIMEOUT_S,
        )
        if result.returncode != 0:
            raise RuntimeError(f"{subcommand} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def read_rows(self, subcommand: str, *arguments: object) -> list[dict[str, str]]:
        return list(csv.DictReader(self.run_command(subcommand, *arguments).splitlines()))

    def start_process(self, name: str, command: list[str]) -> None:
        # A station's log must show only whether its present process has caught up.
        with (self.directory / f"{name}.log").open("a" if name == GATEWAY else "w") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def get_station_directory(self, name: str) -> Path:
        return self.deployment / "bundles" / name

    def start_station(self, name: str) -> None:
        program = [f"{self.options.binary}-station", "--directory"]
        prefix = self.network.get_command_prefix(self.hosts[name])
        self.start_process(name, [*prefix, *program, str(self.get_station_directory(name))])

    def has_caught_up(self, name: str) -> bool:
        log = (self.directory / f"{name}.log").read_text()
        if self.processes[name].poll() is not None:
            raise RuntimeError(f"{name} has exited: {log[-2000:]}")
        return "caught up" in log

    def require_catch_up(self, *names: str) -> None:
        description = f"{', '.join(names)} catch up"
        require_condition(description, lambda: all(map(self.has_caught_up, names)), SETUP_TIMEOUT_S)

    def count_seals(self, directory: Path) -> tuple[int, int]:
        """Returns the number and the bytes of the seal files below `directory`."""
        sizes = [path.stat().st_size for path in directory.glob("**/segments/*/*.seal")]
        return len(sizes), sum(sizes)

    def count_link_bytes(self, host: int) -> int:
        """Returns the IP bytes that `host` has sent and received so far."""
        one_host, all_hosts = range(host, host + 1), range(self.network.office + 1)
        count_bytes = self.network.count_bytes
        return count_bytes(one_host, all_hosts) + count_bytes(all_hosts, one_host)

    def count_office_bytes(self) -> int:
        """Returns the bytes between the stations and the gateway or the commands."""
        return self.count_link_bytes(self.network.office)

    def start_gateway(self) -> None:
        self.start_process(GATEWAY, self.build_command("gateway"))

    def fetch_text(self, path: str, **parameters: object) -> str:
        url = f"{self.gateway_url}{path}?{urlencode(parameters, doseq=True)}"
        with build_opener(ProxyHandler({})).open(url, timeout=self.timeout_s) as response:
            text: str = response.read().decode()
            return text

    def fetch_rows(self, path: str, **parameters: object) -> list[dict[str, str]]:
        return list(csv.DictReader(self.fetch_text(path, **parameters).splitlines()))

    def fetch_metric(self, name: str) -> list[float]:
        """Returns the gateway's samples of the metric `name`, or none while it does not listen."""
        try:
            text = self.fetch_text("/metrics")
        except OSError:
            return []
        pattern = rf"^pastnet_gateway_{name}(?:{{.*}})? (\S+)$"
        return [float(value) for value in re.findall(pattern, text, re.MULTILINE)]

    def is_replica_complete(self) -> bool:
        return self.fetch_metric("replica_incomplete_sensors") == [0] * len(self.cells)

    def has_archive_pass_since(self, start_s: float) -> bool:
        return max(self.fetch_metric("last_archive_pass_timestamp_seconds"), default=0) > start_s

    def require_settled_gateway(self) -> None:
        """Starts the gateway unless it runs, and waits until it has the whole history."""
        with self.lift_link_limits():
            if GATEWAY not in self.processes:
                self.start_gateway()
            require_condition(
                "the gateway copies the history",
                lambda: self.is_replica_complete() and self.has_archive_pass_since(0),
                SETUP_TIMEOUT_S,
            )

    def get_day_range_ms(self, percent: int) -> tuple[int, int]:
        """Returns the UTC day in which `percent` of the history had passed."""
        time_ms = (
            self.answers.from_ms + (self.answers.to_ms - self.answers.from_ms) * percent // 100
        )
        return time_ms - time_ms % DAY_MS, time_ms - time_ms % DAY_MS + DAY_MS

    def check_history(self, *percents: int) -> None:
        """Compares `query` of some sensors, on the days at `percents` of the history, with the
        answers.
        """
        names = list(self.answers.sensors)
        sensors = names[:: max(len(names) // 24, 1)]
        with self.lift_link_limits():
            for from_ms, to_ms in map(self.get_day_range_ms, percents):
                selection = [f"--sensor={name}" for name in sensors]
                selection += ["--from", format_time(from_ms), "--to", format_time(to_ms)]
                self.answers.check_rows(
                    self.read_rows("query", *selection), sensors, from_ms, to_ms
                )

    def fetch_json(self, path: str, **parameters: object) -> dict[str, Any]:
        page: dict[str, Any] = json.loads(self.fetch_text(path, **parameters), parse_float=str)
        return page
