#!/usr/bin/env python3
"""Measures real stations on the link profiles, in network namespaces. Needs root and iproute2.

Stations take the given profiles in turn. During an outage, one station of each cell is killed and
its link is silent; every second one returns with an empty disk. With `--night-hours`, station 0 has
missed that many hours, and starts when the outage ends.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from links import BACKHAUL_NETWORK, PROFILES, RADIO_NETWORK, Network
from observer import Figures, Observer, add_options, format_from_option, print_figures

START_TIMEOUT_S = 180
NEVER_S = 999
NIGHT_SPEED = 50


class Laboratory:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.hosts = range(options.stations)
        profiles = [PROFILES[options.profile[host % len(options.profile)]] for host in self.hosts]
        self.network = Network(profiles, options.mtu)
        office_prefix = self.network.get_command_prefix(self.network.office)
        self.observer = Observer(options, office_prefix, directory / "deployment")
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.figures: Figures = {}
        self.threads: list[threading.Thread] = []
        self.has_load_ended = threading.Event()

    def run_command(self, subcommand: str, *arguments: object) -> bytes:
        command = self.observer.build_command(subcommand, *arguments)
        result = subprocess.run(command, capture_output=True)
        if result.returncode != 0 and subcommand != "status":
            sys.exit(f"{subcommand} failed: {result.stderr.decode()}")
        return result.stdout

    def start_station(self, host: int) -> None:
        command = [f"{self.options.binary}-station", "--directory", str(self.directory / str(host))]
        with open(self.directory / f"{host}.log", "w") as log:
            prefix = self.network.get_command_prefix(host)
            self.processes[host] = subprocess.Popen([*prefix, *command], stderr=log)

    def is_caught_up(self, host: int) -> bool:
        return "caught up" in (self.directory / f"{host}.log").read_text()

    def provision_stations(self, table: Path) -> None:
        sensors_option = f"--sensors={self.options.sensors}"
        self.run_command(
            "init", "--stations-file", table, sensors_option, *self.options.init_options.split()
        )
        for host in self.hosts:
            self.run_command("export-station", "--id", host, "--output", self.directory / str(host))

    def record_night(self) -> None:
        options, script = self.options, Path(__file__).with_name("accelerate.sh")
        words = [options.binary, self.directory, options.sensors, options.night_hours, NIGHT_SPEED]
        subprocess.run([script, *map(str, words), "0"], check=True, stdout=subprocess.DEVNULL)

    def start_deployment(self) -> list[list[int]]:
        """Returns the hosts of each cell, once they serve."""
        table = self.directory / "stations.csv"
        rows = [
            f"{host},{BACKHAUL_NETWORK + host},{RADIO_NETWORK + host},127.0.0.1:{9000 + host}\n"
            for host in self.hosts
        ]
        table.write_text("id,host,radio address,metrics address\n" + "".join(rows))
        if self.options.night_hours:
            self.record_night()
        else:
            self.provision_stations(table)
        for host in self.hosts[1:] if self.options.night_hours else self.hosts:
            self.start_station(host)
        status = json.loads(self.run_command("status", "--json"))
        cells = [[int(name) for name in cell["stations"]] for cell in status["cells"]]
        deadline_s = time.time() + START_TIMEOUT_S
        members = [host for cell in cells for host in cell if host in self.processes]
        while not all(map(self.is_caught_up, members)):
            if time.time() > deadline_s:
                sys.exit(f"the stations did not catch up within {START_TIMEOUT_S} s")
            time.sleep(1)
        return cells

    def run_outage(self, host: int, erases_disk: bool) -> None:
        start_s, duration_s = self.options.outage
        target = range(host, host + 1)
        time.sleep(start_s / 2)
        live_bytes = -self.network.count_bytes(self.hosts, target)
        time.sleep(start_s / 2)
        live_bytes += self.network.count_bytes(self.hosts, target)
        self.network.is_offline[host] = True
        if host in self.processes:
            self.processes[host].kill()
            self.processes[host].wait()
        if erases_disk:
            shutil.rmtree(self.directory / str(host) / "data")
        time.sleep(duration_s)
        self.network.is_offline[host] = False
        restart_s = time.time()
        received_bytes = -self.network.count_bytes(self.hosts, target)
        self.start_station(host)
        while not self.is_caught_up(host) and not self.has_load_ended.wait(0.2):
            pass
        received_bytes += self.network.count_bytes(self.hosts, target)
        prefix = "empty_disk_catch_up" if erases_disk else "catch_up"
        elapsed_s = time.time() - restart_s if self.is_caught_up(host) else NEVER_S
        log_text = (self.directory / f"{host}.log").read_text()
        message_bytes = sum(map(int, re.findall(r"caught up.* received_bytes=(\d+)", log_text)))
        values = {
            "s": elapsed_s,
            "message_kb": message_bytes / 1000,
            # This includes headers, handshakes and live traffic.
            "ip_kb": received_bytes / 1000,
            # The live traffic of `elapsed_s` at its rate before the outage.
            "live_kb": live_bytes / (start_s / 2) * elapsed_s / 1000,
        }
        for unit, value in values.items():
            name = f"{prefix}_{unit}"
            self.figures[name] = max(value, self.figures.get(name, 0))

    def read_station_totals(self) -> list[float]:
        """Returns the CPU seconds and the bytes written to block devices, over all stations."""
        cpu_s, written_bytes = 0.0, 0
        for process in self.processes.values():
            for task in Path(f"/proc/{process.pid}/task").iterdir():
                cpu_s += int((task / "schedstat").read_text().split()[0]) / 1e9
            written_bytes += read_proc_field(process.pid, "io", "write_bytes")
        return [cpu_s, written_bytes]

    def measure_costs(self) -> None:
        """Measures from the end of the warm-up to the end of the load."""

        def read_totals() -> list[float]:
            totals = [self.network.count_bytes(self.hosts, self.hosts)]
            station_totals = [0, 0] if self.options.outage else self.read_station_totals()
            return [time.time(), *totals, *self.network.count_radio_traffic(), *station_totals]

        time.sleep(self.options.warm_up_s)
        self.first_totals = read_totals()
        time.sleep(self.options.duration_s - self.options.warm_up_s - 1)
        self.last_totals = read_totals()

    def list_costs(self) -> Figures:
        start_s, end_s = self.first_totals[0], self.last_totals[0]
        taken = self.observer.events["taken"].values()
        reading_count = sum(start_s <= event["at_ms"] / 1000 < end_s for event in taken)
        duration_s, backhaul_bytes, radio_bytes, downlink_count, cpu_s, written_bytes = (
            last - first for first, last in zip(self.first_totals, self.last_totals, strict=True)
        )
        pids = [process.pid for process in self.processes.values()]
        figures = {
            "backhaul_bytes_per_reading": backhaul_bytes / reading_count,
            "radio_bytes_per_reading_all_copies": radio_bytes / reading_count,
            "downlinks_per_reading": downlink_count / reading_count,
            "largest_station_mb": max(read_proc_field(pid, "status", "VmHWM") for pid in pids)
            / 1e3,
        }
        # A restart resets the counters of its process.
        if not self.options.outage:
            figures["cores"] = cpu_s / duration_s
            figures["written_kb_per_station_s"] = written_bytes / 1000 / len(pids) / duration_s
        return figures

    def read_greedily(self) -> None:
        while not self.has_load_ended.is_set():
            self.observer.query_verified_values("--all")

    def run(self) -> Figures:
        cells = self.start_deployment()
        start_s = time.time()
        self.threads.append(threading.Thread(target=self.measure_costs))
        outages = [(cell[index % len(cell)], index % 2 == 0) for index, cell in enumerate(cells)]
        if self.options.night_hours:
            outages = [(0, False)]
        for arguments in outages if self.options.outage else []:
            self.threads.append(threading.Thread(target=self.run_outage, args=arguments))
        for _ in range(self.options.greedy_readers):
            self.threads.append(threading.Thread(target=self.read_greedily))

        def start_threads() -> None:
            for thread in self.threads:
                thread.daemon = True
                thread.start()

        self.figures.update(self.observer.run_load(start_threads))
        self.has_load_ended.set()
        self.network.is_unlimited.value = self.options.greedy_readers > 0
        for thread in self.threads:
            thread.join()
        self.network.is_unlimited.value = False
        self.figures.update(self.list_costs())
        office = range(self.network.office, self.network.office + 1)
        read_bytes = -self.network.count_bytes(self.hosts, office)
        selection = [format_from_option(start_s)] if self.options.night_hours else []
        self.figures.update(self.observer.query_all(*selection))
        read_bytes += self.network.count_bytes(self.hosts, office)
        self.figures["query_all_bytes_per_row"] = read_bytes / self.figures["taken"]
        return self.figures

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.network.close()
        if self.options.log_directory:
            os.makedirs(self.options.log_directory, exist_ok=True)
            for log in self.directory.glob("*.log"):
                shutil.copy(log, self.options.log_directory)


def read_proc_field(pid: int, file_name: str, field: str) -> int:
    text = Path(f"/proc/{pid}/{file_name}").read_text()
    return int(re.findall(rf"^{field}:\s*(\d+)", text, re.MULTILINE)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", nargs="+", choices=PROFILES, default=["cellular"])
    parser.add_argument("--stations", type=int, default=14)
    parser.add_argument("--mtu", type=int, default=1400)
    parser.add_argument("--outage", nargs=2, type=int, metavar=("START_S", "DURATION_S"))
    parser.add_argument("--night-hours", type=int, help="needs --outage and faketime")
    parser.add_argument("--greedy-readers", type=int, default=0, help="repeat `query --all`")
    parser.add_argument("--init-options", default="")
    parser.add_argument("--log-directory", help="keeps the stations' logs")
    for bound in ["min", "max"]:
        parser.add_argument(
            f"--{bound}", nargs=2, action="append", default=[], metavar=("FIGURE", "VALUE")
        )
    add_options(parser)
    options = parser.parse_args()
    options.binary = options.binary.resolve()
    with tempfile.TemporaryDirectory() as directory:
        laboratory = Laboratory(options, Path(directory))
        try:
            laboratory.network.start()
            figures = laboratory.run()
        finally:
            laboratory.close()
    print_figures(figures)
    misses = [name for name, value in options.min if not figures[name] >= float(value)]
    misses += [name for name, value in options.max if not figures[name] <= float(value)]
    if misses:
        sys.exit(f"outside their limits: {', '.join(misses)}")


if __name__ == "__main__":
    main()
