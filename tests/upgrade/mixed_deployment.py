"""A deployment on modelled cellular links, whose processes run either of two releases."""

import csv
import ctypes
import io
import json
import os
import re
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from links import BACKHAUL_NETWORK, PROFILES, RADIO_NETWORK, Network

TIMEOUT_S = 600
METRICS_PORT = 9000
CLONE_NEWNET = 0x40000000
# The dynamic linker expands `$LIB`.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"

Row = dict[str, str]


def print_step(text: str) -> None:
    print(f"{datetime.now(UTC):%T} {text}", flush=True)


def format_time(time_s: float) -> str:
    text = datetime.fromtimestamp(time_s, UTC).isoformat(timespec="milliseconds")
    return text.replace("+00:00", "Z")


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"timed out after {TIMEOUT_S} s waiting until {description}")
        time.sleep(1)


def parse_rows(text: str) -> list[Row]:
    return list(csv.DictReader(io.StringIO(text)))


def fetch_text(url: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_S) as response:
        return str(response.read().decode())


@dataclass
class Machine:
    """One copy of the deployment directory, and the program that its commands run."""

    binary: Path
    directory: Path
    gateway_port: int = 0

    @property
    def gateway_url(self) -> str:
        return f"http://127.0.0.1:{self.gateway_port}"


class MixedDeployment:
    """Moves the calling process into the office's network namespace."""

    def __init__(self, directory: Path, host_count: int) -> None:
        self.directory = directory
        self.network = Network([PROFILES["cellular"]] * host_count, mtu=1500)
        self.station_names = {host: f"station-{host}" for host in range(host_count)}
        self.station_binaries: dict[int, Path] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.clock_offset_s = 0
        (directory / "logs").mkdir()

    def start_network(self) -> None:
        self.network.start()
        with open(f"/run/netns/{self.network.prefix}-{self.network.office}") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "cannot enter the office's network namespace")

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.network.close()

    def format_station_table(self) -> str:
        rows = [
            f"{name},{BACKHAUL_NETWORK + host},{RADIO_NETWORK + host},"
            f"{RADIO_NETWORK + host}:{METRICS_PORT}\n"
            for host, name in self.station_names.items()
        ]
        return "id,host,radio address,metrics address\n" + "".join(rows)

    def get_time(self) -> str:
        """Returns the time that the processes see."""
        return format_time(time.time() + self.clock_offset_s)

    def get_environment(self, machine: Machine) -> dict[str, str]:
        environment = {**os.environ, "PASTNET_DEPLOYMENT": str(machine.directory)}
        if self.clock_offset_s:
            environment |= {
                "LD_PRELOAD": FAKETIME_LIBRARY,
                "FAKETIME": f"{self.clock_offset_s:+}",
                "DONT_FAKE_MONOTONIC": "1",
            }
        return environment

    def try_command(self, machine: Machine, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(machine.binary), *map(str, arguments)]
        result = subprocess.run(
            command,
            env=self.get_environment(machine),
            cwd=self.directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        with (self.directory / "logs/commands.log").open("a") as log:
            summary = f"{machine.directory.name}: {' '.join(command)[:300]}"
            log.write(f"{self.get_time()} {summary}: exit {result.returncode}\n{result.stderr}")
        return result

    def run_command(self, machine: Machine, *arguments: object) -> str:
        """Returns the standard output, and raises unless the exit code is 0."""
        result = self.try_command(machine, *arguments)
        if result.returncode != 0:
            command = f"{machine.binary} {' '.join(map(str, arguments))[:300]}"
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def get_status(self, machine: Machine) -> dict[str, Any]:
        return dict(json.loads(self.try_command(machine, "status", "--json").stdout))

    def start_process(
        self, name: str, machine: Machine, *arguments: object, host: int | None = None
    ) -> subprocess.Popen[bytes]:
        prefix = [] if host is None else self.network.get_command_prefix(host)
        with (self.directory / f"logs/{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*prefix, machine.binary, *map(str, arguments)],
                env=self.get_environment(machine),
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        return self.processes[name]

    def stop_processes(self, names: Iterable[str]) -> None:
        """Sends SIGTERM, and raises unless each process exits with 0."""
        processes = {name: self.processes[name] for name in names}
        for process in processes.values():
            process.terminate()
        for name in processes:
            self.wait_for_process(name)

    def wait_for_process(self, name: str) -> None:
        exit_code = self.processes[name].wait(TIMEOUT_S)
        del self.processes[name]
        if exit_code != 0:
            raise RuntimeError(f"{name} exited with {exit_code}; see logs/{name}.log")

    def get_station_directory(self, host: int) -> Path:
        return self.directory / "hosts" / self.station_names[host]

    def start_stations(self, hosts: Iterable[int], binary: Path | None = None) -> None:
        """Starts each station with `binary`, or else with the one that it ran last."""
        for host in hosts:
            self.station_binaries[host] = binary or self.station_binaries[host]
            directory = self.get_station_directory(host)
            machine = Machine(self.station_binaries[host], directory)
            name = self.station_names[host]
            self.start_process(name, machine, "station", "--directory", directory, host=host)

    def stop_stations(self, hosts: Iterable[int]) -> None:
        self.stop_processes(self.station_names[host] for host in hosts)

    def kill_stations(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            process = self.processes.pop(self.station_names[host])
            if process.poll() is not None:
                raise RuntimeError(f"{self.station_names[host]} exited with {process.returncode}")
            process.kill()
            process.wait()

    def set_backhaul(self, hosts: Iterable[int], is_offline: bool) -> None:
        for host in hosts:
            self.network.is_offline[host] = is_offline

    def set_link_limits(self, is_limited: bool) -> None:
        """With the limits, each read of the whole history takes minutes."""
        self.network.is_unlimited.value = not is_limited

    def read_metric(self, host: int, name: str) -> float:
        """Returns the metric's sum over its labels, or 0 while the station does not listen."""
        try:
            text = fetch_text(f"http://{RADIO_NETWORK + host}:{METRICS_PORT}/metrics")
        except OSError:
            return 0
        return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))

    def replace_station(self, machine: Machine, host: int, binary: Path) -> None:
        """Destroys the station on `host`, and installs its successor there with `binary`."""
        self.kill_stations([host])
        name = self.station_names[host]
        self.station_names[host] = f"{name}b"
        arguments = ["--id", name, "--new-id", f"{name}b", "--reason", "lightning", "--yes"]
        process = self.start_process(f"replace-{name}", machine, "replace-station", *arguments)
        export = [
            "export-station",
            "--id",
            f"{name}b",
            "--output",
            self.get_station_directory(host),
        ]

        def is_exported() -> bool:
            if process.poll():
                self.wait_for_process(f"replace-{name}")
            # An earlier export could take the lock first, for which release 0.5.0 does not wait.
            has_bundle = (machine.directory / "bundles" / f"{name}b").exists()
            return has_bundle and self.try_command(machine, *export).returncode == 0

        wait_until(f"the successor of {name} is exported", is_exported)
        self.start_stations([host], binary)
        self.wait_for_process(f"replace-{name}")

    def restart_gateway(self, machine: Machine, cells: Iterable[int] | None) -> None:
        """Runs the machine's gateway for `cells`, or for all. It stays off if `cells` is empty."""
        name = f"gateway-{machine.directory.name}"
        self.stop_processes({name} & set(self.processes))
        numbers = None if cells is None else sorted(cells)
        if numbers == []:
            return
        configuration = f'archive = "{self.directory / "archive"}"\n'
        (machine.directory / "gateway").mkdir(exist_ok=True)
        (machine.directory / "gateway/gateway.toml").write_text(
            configuration + (f"cells = {numbers}\n" if numbers else "")
        )
        path = machine.directory / "deployment.toml"
        address = f"127.0.0.1:{machine.gateway_port}"
        path.write_text(re.sub(r"127\.0\.0\.1:\d+", address, path.read_text()))
        process = self.start_process(name, machine, "gateway")

        def is_listening() -> bool:
            if process.poll() is not None:
                raise RuntimeError(f"{name} exited with {process.returncode}; see logs/{name}.log")
            try:
                return bool(fetch_text(f"{machine.gateway_url}/openapi.json"))
            except OSError:
                return False

        wait_until(f"{name} listens", is_listening)

    @staticmethod
    def copy_directory(source: Machine, target: Machine) -> None:
        ignored = shutil.ignore_patterns("run", "sensors", "stations", "bundles")
        shutil.copytree(source.directory, target.directory, ignore=ignored)
